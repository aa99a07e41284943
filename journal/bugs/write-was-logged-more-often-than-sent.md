# The log had a write more often than it was sent

reads-12, history-6. It had two causes. If another copy's commit came while a retry was being saved, and the replica couldn't tell whether it was the same write, it withdrew its answer and stored one more copy to record `pending`.
And a request that was waiting while its replica started again, as for a base, was submitted anew. That stored a copy too, or was refused and ended the wait early.

The answer that a copy records now stands until the replica can tell better. It was true when the write was accepted, and the copy's `duplicate` makes a change of any difference. To answer `pending` without a record would have left a first result untold.
A ticket now outlives a start (`Service.Resume`), so the request goes on waiting for the copy that it has.
`replica.TestAnAnswerStandsIfAnotherCopyCommitsWhileItIsSaved` and `node.TestAWaitingWriteIsNotStoredAgainAfterStartingOver` show it.

The cost is that such an answer is tentative although the replica has some result for its id.
