# A change was taken for past, or archived, while the crew counted on next week

sim-2. A crew moved next week's booking to today. The office did so, but its answer was lost, and the retry in a cut-off camp was answered `rejected`.
That made a change, but one with only today in it. Once today was over, `emberline changes` printed "No changes", and an archive took the change from the camps.

A change lasted as long as its `was` and its `now`. But in an unsure notice, `was` is only one of the things that the owner may know.
Such a notice now has a minute `Until`, by which all the others have ended. The rules raise it to the end of whatever a write was shown, and after `pending` to the end of its last fallback.
Where the first copy of an edit has replaced what the owner may still go by, it has no end. The state never lowers it while the notice stays unsure.
A mark that is ignored for an unsure notice raises it too (xarchive-2, seed 811106): the copy that has outdated the mark may be one whose answer the owner never got.

`TestAChangeLastsWhileItsOwnerMayCountOnASlot` has eight ways to it, and the simulation's owners now check that no change is past before the slots that they count on. `--restless` is the heavier load that found it.
The minute is a new field of a notice, at rules level 2 and link version 2, and is sent only where it adds something. A change without an end stays in every base until it is acknowledged.
