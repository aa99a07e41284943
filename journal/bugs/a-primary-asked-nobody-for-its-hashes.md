# A primary asked nobody for the hashes that it lacked

weak-3. It was noticed by reading. A voter that has [taken a commit from a camp](a-voter-could-stay-without-the-hash-of-a-camps-commit.md) asked only the primary for its hash. If it was elected before a primary had answered, it went without for as long as it led, though its followers had the hash.
Nothing stalled. But it took a different write under that id for a retry if the author and the result fitted, so that write got the other's result in place of `conflict`.

A voter now asks every voter that follows the same primary and has those commits, and asks again under each new primary. `TestAPrimaryGetsTheHashOfACampsCommitFromItsFollowers` shows it.
It costs a question to each voter in place of one, while hashes are missing. The primary does not wait for the answers, since the only voter with the hash may be down for good.
