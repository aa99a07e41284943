# A retry was answered `covered`, though its replica knew that it would be turned away

sweep-6. `emberlab sim --from 61059027 --seeds 1 --owners --squatters --movers --holds --seasons` showed it. A squatter took an owner's `CLIENT`, which named nobody, while the owner's book waited. A receipt then turned that book away.
The owner sent it again as urgent, and was answered `covered`. That copy was turned away too. The crew was told, but should never have had that answer.

**Cause.** A new write under another name's `CLIENT` is refused, but a retry is not, since its first copy is stored. The view found the id free again, and a view doesn't know whose a `CLIENT` is.

**Fix.** Such a copy is now `pending`, also where only the receipt shows it, which our first form missed. `replica.TestARetryUnderAClientThatAnotherHasTakenIsNotAnsweredCovered` fails without that, and the seed passes. It costs one lookup for each write.
Until the first copy has been turned away, a retry still repeats the answer that it had, which may be `covered`. That is [the limit of ids that name nobody](../../spec/limits.md#writes-and-their-results).
