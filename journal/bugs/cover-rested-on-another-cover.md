# A covered booking was lost when a different slot was diverted

rules-9. A covered amend freed a slot, and a second booking of that slot was covered too. When a dispatcher diverted the amend's new slot, the second booking failed as `unfounded`, which is none of the design's five causes.

A cover could rest on another waiting write, if that was covered or was a cancel. Now it rests on none: every slot that a waiting write has freed is in doubt, and an amend is covered only if its booking is committed.
Doubting only the slots of amends was not enough, since a cancel can be rejected too, and a covered book that breaks takes its amend with it.

`booking.TestACoverRestsOnNoOtherCover` shows it. `TestNoWaitingEditFreesASlotForACover` had expected three covers that are no longer given.
The cost is that those answers are plain tentative ones. Their results are the same as before, since the hold keeps other sites out whatever the answer is called.
The model, the simulation and both judges now count any `unfounded` cover as a violation.
