# A dispatcher's repeat left worked hours unpaid

**Found by** a tester (a model) of [the fix that dates a repeat back](a-repeated-release-was-paid-until-the-repeat.md). Release 0.4.0 has it too, for a program that sends `waited`.

**How it showed.** A dispatcher's cancel was lost on its way, and repeated after 130 s. The crew was shown its unit all that time, and the booking kept it, but the timesheet didn't pay it.

**Cause.** The log's `made_at` has two sources. A ticket says that an earlier copy was answered then, so a crew at that site was shown it. `waited` says that no replica is known to have had the write. The timesheet took every `made_at` for the first kind.

**Fix.** The log's entry says `waited` for the second kind, which the stored write already told. A dispatcher's write of that kind counts from its acceptance, unless it has changed only her own bookings. To stop the command line from dating a dispatcher's repeat would have been smaller, but would have left the bug to every other client.

**Cost.** A timesheet from a voter of 0.4.0 is as before. A ticket doesn't say whether its copy had waited, so if that copy is destroyed, its retry at the crew's site still counts from the making. That is a known issue, and its mend needs a new field in tickets and in the stored write.

**Test.** `timesheet.TestAnEditThatWaitedToBeSentCountsFromThenOnlyForItsAuthor`, and `e2e.TestARepeatedEditTakesPayOnlyFromItsAuthor`, which takes a dispatcher's and a crew's repeat from the command line to the timesheet.
