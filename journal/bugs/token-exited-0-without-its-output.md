# `token` and `invite` exited 0 though their output was lost

**Found by** the review of the code at 28fc2a94, with a full device.

**Cause.** They dropped the error of the write.

**Fix.** They return it.

**Test.** `TestATokenThatCantBeWrittenIsAFailure`.
