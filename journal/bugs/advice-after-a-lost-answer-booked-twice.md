# The advice after a lost answer led to booking twice

clients-8, clients-10. A repeat of `book T-14 now+4h` under the printed id got 409 once the minute had turned, and the advice to take a new id. After a lost answer and then a full disk, `book` printed no id and said that nothing was stored.

The command kept nothing of a write until it was answered, and all three libraries let the last attempt speak for all.
Now the libraries remember whether any attempt may have been stored, and say so in place of the replica's advice. The command keeps the id before it sends, with the time and the place that gave its words their meaning.
So the same words under that id make the same write, and other words still get 409, where sending the kept write would have ignored them. `list` and `watch` follow a write that has no answer.
A lock on `session.sending` tells `watch` whether a living command will note the answer itself. `--wait`, `import`, `revoke` and `archive` word their failures the same way, and none exits with 2 if something may be stored.

A repeat without `--id` is another write, with a warning. Taking it for the same would merge the bookings of a script that wants two.

`TestARepeatAfterALostAnswerIsTheSameWrite`, `TestInARepeatNowIsTheTimeOfTheFirstAttempt`, `TestABookThatIsKilledIsNotForgotten`, `TestAFullDiskDoesNotSpeakForAnotherReplica` and, in each library, `TestARefusalDoesNotSpeakForAnAttemptThatWentUnanswered` show it.
A write costs one more save of the file. That has new fields, which release 0.1.0 ignores.
