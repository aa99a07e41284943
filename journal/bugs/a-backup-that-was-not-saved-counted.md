# A backup that was not saved counted

**Found by** two testers (models) at release 0.4.0. `emberline backup` failed for a full disk while its voter was catching up, and `curl -I` asked for the headers of `/v1/backup`. Each time the voter left the list of problems, and its camp forgot the archived season.

**Cause.** The command asked for an unconfirmed download only if an earlier status said that the voter awaited a backup. Go's router gives a `HEAD` request to the `GET` route, and drops the body without an error. A confirmation also stood for whichever download had ended last, even another job's.

**Fix.** The command always asks for an unconfirmed download, and confirms it once the file is saved. A `HEAD` request for a file gets only headers. A confirmation counts for the last download under its own token.

**What is left.** Two jobs that share a token can still confirm for each other, if an archive falls between their starts. To name the download would take a parameter that 0.4.0 refuses. A plain `GET` counts once it is sent, as its documents have always said. The command no longer works with a replica of 0.3.1.

**Tests.** `api.TestOnlyABackupThatIsSavedCounts` and `e2e.TestABackupThatIsNotSavedLeavesAVoterAmongTheProblems`.
