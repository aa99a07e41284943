# A batch waited a minute at a voter that was catching up

**Found by** a fault run, which left a batch unanswered for 30 s. A model-written script reproduced it with an office that returns on a link of 100 kB a second.

**How it showed.** An author's third batch of 1,000 was answered after 54 s. The primary was idle, and had committed the first two.

**Cause.** The scheduler counts writes as under way until this voter's own log has their commits. It has a way out for a voter at which nothing commits, but one that is catching up takes old commits all the time.

**Fix.** A batch is taken after a second if none of the voter's writes has committed in that second, and its log still lacks commits that the primary had when the batch came. The third batch took 1.1 s.

We did not bound every batch's wait, as a trial did at 15 s. Under a lasting overload that wait is all that keeps the log's queue short.
Camps' uploads at such a voter still wait. Their results could not pass it anyway, and a camp turns to another voter.

**Test.** `replica.TestAVoterThatIsCatchingUpTakesBatches`.
