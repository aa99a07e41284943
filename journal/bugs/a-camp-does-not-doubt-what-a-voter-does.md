# A camp did not doubt all that a voter does

wave-3. A camp that has forgotten a season should list a change as a voter does, or give it the kind `archived`. It did neither while some late writes of the owner waited there.

**How it showed.** Random stories with an archive found a change that the camp called committed and a voter tentative, and changes of ended bookings that the camp lacked.
At e375786a, `emberlab sim --from 5054 --seeds 1 --owners --seasons --holds` found another. A cancel had come ahead of its book, and both were forgotten. A waiting copy of the book made a change in open time, and a waiting amend
for closed time ended it at the camp. A voter knew by the cancel's counter that the amend was no later word. Later commits change that seed's run, so that it passes without the mend too.
Stories in which the book too may come late or twice differed about once in 55. In some of those the camp lacked the change of a live booking.

**Cause.** Whether a word makes or ends a change turns on the owner's other words. The camp decided that by those that it had left, and flagged the notice only if a change came out.

**Fix.** `booking.doubtForgotten` is the last step of deciding a write at a replica with a base. If the write's meaning may rest on something forgotten, and the booking had a change or its owner may count on open time, it leaves an unsure notice,
which is listed as `archived`. The exception is a `seen` with the very mark of a change that the camp can describe. What the primary decides is as it was.

**Tests.** `booking.TestACampDoubtsWhatAVoterDoes`, `TestAWaitingAmendEndsNoDoubtAboutAForgottenBooking` and `TestACampListsAsAVoterOrSaysArchivedInRandomStories`, which takes `-stories`.
Two older tests expected the camp to know better, and now expect `archived`: `TestACampDoesNotGuessThePlaceOfAForgottenVersion` and `TestACampPutsAForgottenVersionAfterItsBook`.

**Cost.** A change of the kind `archived` stays in the list until its acknowledgement has committed, so a cut-off crew can't clear it. More changes have that kind while writes wait.
A replica with a base makes a few more look-ups for each waiting write, which we have not measured. No format has changed.

**Not tried.** The voter could doubt less, but that risks hiding a change.

A second reader would keep the fix, but found that it made `watch --seen` loop ([xseed-1](watch-acknowledged-without-end.md)), which is mended. A booking made after the archive was listed exactly as at a voter in 6,000 stories.
One that lived through the archive differed in 209 of 1,441, which are stories full of late writes and retries. A `seen` of 500 marks gave a result of 7 KiB.
The two changed tests are right: each still fails once the code that it guards is taken out, for which the second needs both `ordersForgotten` and the new look at the mark's version to go.
With `-stories 200000`, the random stories found no fault in any of their three kinds.
