# A second copy of a revoked write decided pay

A tester, a model, found it in release 0.4.0.

**How it showed.** A thief's urgent book, release and amend were all rejected as `token_revoked`. Yet the book was paid, the release ended the crew's pay, and the amend billed another incident.

**Cause.** An urgent write has two copies. The second is logged as `duplicate`, with no denial, and the timesheet judged each entry by its own result. The same went for a write without the rights, and for a rejection that the client had waited for.

**Fix.** A duplicate shares the rejection of the copy that has its id.

**Test.** `TestADuplicateSharesTheRejectionOfItsFirstCopy` in `internal/timesheet/mishaps_test.go`.
