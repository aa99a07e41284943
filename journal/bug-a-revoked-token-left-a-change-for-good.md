# A revoked write with a high counter outranks a crew's later words

xthief-5. **Open.** A second reader saw it in the code. A thief sends an amend under a crew's `CLIENT` with a very high counter. It is rejected as `token_revoked`, and rightly listed, since it might be the crew's own.
But all that the crew then says under that `CLIENT` has a lower counter, and is taken for an earlier word. So its `seen` ends nothing, and its amend outdates no mark. An old mark under another `CLIENT` can then hide the loss of that amend.

We let counters say nothing against a mark that names the last word, since it was read after that. The change could then be acknowledged. But another reader showed that an old mark then hid a lost amend under the same `CLIENT` too, which is worse, so we undid it.

What is left to try is a notice that records that its last word was a revoked write, whose counter then orders nothing. That changes the format of notices, and every rule that compares counters.

Two cases of `booking.TestARevokedWriteWithAHighCounterOutranksNoLaterWord` are expected to fail. The third defeated the attempt.
