# The removal of a lost voter lost hashes that another voter still had

commit-5. A primary died between committing a block and telling its followers. At `voters remove --lost` they took that commit from a camp, without its hash, and later skipped the entry of their own Raft log that had it.
A different write under that id then got the other write's result in place of 409.

The group now shows its host each entry that anti-entropy has overtaken, and the history keeps the true hashes under keys of their own (`internal/store/mended.go`), which release 0.1.0 ignores.

`TestRemovalOfALostVoterLosesNoHashThatAnotherHas` shows it. The bodies are not put back, so `/v1/log` with bodies still answers 410 up to that commit.
