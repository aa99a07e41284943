# A carried file silently lacked a camp's laptops' writes

**Found by** the review of the operator's tools at 53f83f69.

**Cause.** A server that is low on disk stores only its own writes, and `carry write` didn't say so. The stick seemed to settle the camp.

**Fix.** `/v1/status` has `disk_low`, and the command says what the file may lack and where to write another. It still writes the file, since that may be the only way to save the server's own writes. The laptops keep theirs, so none is lost.

**Test.** `e2e.TestACarriedFileThatMayLackLaptopsWritesSaysSo`.
