# A learner could not follow voters that had been restored

xvoters-4. A cluster of two office machines has one voter and a learner. Once the voter was restored, the learner had committed places in the Raft log that the voter had forgotten, and nobody polls a learner.
The primary took each of its responses for a lie and ended the link, until its own log had grown as long. The same befell a learner beside three restored voters.

The primary now tells such a learner to drop its Raft log, in a new message of one byte. A learner has promised nothing, and it keeps its commits. One of release 0.1.0 doesn't know the message, and must be started on an empty history.

`TestLearnerFollowsVotersThatWereRestored` shows it.
