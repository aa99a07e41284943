# A voter that is cut off passes on what a revoked voter's key has signed

thief-1. **Open.** This is what is left of [security-6](bug-revoked-voters-key-archived-all-time.md). A thief with a former voter's disk reaches a voter that was cut off before the revocation committed, and gives it a write in any name.
That voter keeps no proofs, and the others take its writes unsigned when it returns. So the write commits after the revocation, with whatever rights it claims.

To drop such writes, as a camp does, a voter would have to remember on disk who had vouched for each, also through other voters, and hold them all back after every cut until it had caught up.
That changes the format of the tail and the link between voters, and was not tried. `TestStolenVotersKeyThroughACutOffVoter` shows the bug.
Until it is mended, wipe a voter's disk when it is retired, and after a theft keep the thief away from any office that is cut off.
