# A voter's carried file left a restored camp refusing reads

**Found by** the review of the operator's tools at 53f83f69. The backup was one tentative write old.

**Cause.** A file ended the wait for commits, but only a link ended that for a lost write.

**Fix.** A voter's file ends both.

**Test.** `replica.TestAVotersFileEndsTheSearchForALostWrite`.
