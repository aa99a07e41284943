# A clock that was slow for a while dated a waiting edit too early

**Found by** the author of [the durable outbox](../durable-outbox.md) (a model), by reasoning.

**How it showed.** A release would end its booking two hours early, if the device's clock was that slow when it was made, and right again before the next contact.

**Cause.** The page compared the device's clock with the replica's only at contacts.

**Fix.** When an edit is made, the page also compares it with the steady clock since its own last contact. What is left, after a reload or a sleep, is among [the limits](../../spec/limits.md#writes-and-their-results).

**Test.** `demo.TestAClockThatIsSlowOnlyWhileAnEditIsMadeErasesNoHours`.
