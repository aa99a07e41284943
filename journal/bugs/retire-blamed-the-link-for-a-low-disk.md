# `retire` blamed the link for a disk that was low

**Found by** the test of the operator's tools at e9a4f496.

**Cause.** A replica that is low on disk takes no commits, so it never sees its writes become final. The error advised a link to the primary, which it had.

**Fix.** The error names the disk and `--reserve`.

**Test.** `node.TestRetireBlamesADiskThatIsLow`.
