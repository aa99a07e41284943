# A backup that was cut short replaced the last good one

**Found by** the review of the operator's tools at 28fc2a94.

**How it showed.** Behind nginx, a replica was killed during a backup. `emberline backup` said "Wrote" and exited 0. The file was a fragment, and the good one was gone.

**Cause.** The replica marks a failure after the first byte by breaking the connection. nginx speaks HTTP/1.0 to it, where that is the ordinary end of an answer. The command saved whatever came.

**Fix.** `parcel.Copy` checks the frames and the signature as they pass, with the code that `restore` uses, and the file gets its name only then. `carry write` does the same. The command may have no identity, so it takes the key from the file: that proves the file whole, and `restore` proves whose it is.

An export has no signature. A proxy's JSON passed for an empty list, so `export` now checks that a replica has answered.

**Tests.** `TestOnlyAWholeBackupReplacesTheLast` in cmd/emberline, and `TestAProxysOwnAnswerReplacesNoFile`.
