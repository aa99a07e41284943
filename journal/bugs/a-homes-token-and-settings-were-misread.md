# A home's token and settings were misread

**Found by** the check against other systems' bug reports at 28fc2a94, and the review of the code.

**How it showed.** A token with a byte-order mark passed for a dead replica. `[list]` reached `voters list`, and `[voters.list]` did nothing.

**Cause.** The token was not decoded, and a table was found by the command's last word.

**Fix.** The token is decoded by its mark, and tables follow the command's path.

**Test.** `TestAHomesFilesAreReadAsTheyWereMeant`.
