# A crew's earlier cancel hid a dispatcher's

archive-8. A crew cancelled a booking in its camp, and later amended it at an office, where it was answered `booked`. A dispatcher cancelled it, and then the crew's own cancel committed. The crew counted on the amend, and no replica listed a change.
[The independent check](../independent-check.md) found it with seed 771303, under promises 20 and 42.

The rules knew that a cancel is not the owner's last word if its session has amended since, but asked that only of one which had ended the booking. They now ask it of every cancel that is applied, and so does the model.
`TestALateCancelDoesNotEndTheChangeOfAnothersCancel` shows it. It costs nothing.
