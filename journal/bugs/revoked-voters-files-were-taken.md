# A dark camp took a revoked voter's carried files

Found by the second review of the operator's tools at 28fc2a94. The camp had the final revocation from a carried file.

**Cause.** A voter is shut out only once it has left the roster, and no file carries the roster.

**Fix.** Files are refused as soon as the revocation is final. Links still wait for the roster, so that no write can take the majority away.

**Test.** `TestARevokedVotersFilesAreRefusedWhateverTheRoster` in `internal/auth`.
