# A camp said that a forgotten booking held nothing, and left its change out of the crew's list

disk-8, history-4, disk-6. An amend or a cancel waited in a camp while its booking's time was archived, and was rejected. The voters listed the change with the slots that the booking still held.
The camp listed it with none, with another mark, at times with no cause, and with no crew or incident, so that a list for those lacked it.

A change is spelled out from the booking and from the notice before, and the base had left out both. Earlier mends had added one field at a time to the notice.
Now the result has a `Recall` effect, with the booking's row as a base would have it. A replica that lacks the row restores it, and from there on runs the same code as a voter.
While the write is tentative there is no such row. The change then has no crew or incident, and is listed under every one.

`TestTheChangeOfAForgottenBookingIsAsAtAVoter` and `TestACampTellsOfALostSlotUnderAForgottenID` show it. The simulation now holds both views of every replica with a base to tables that have the whole log.
The first form of this fix ended an event stream with 410 if a receipt recalled a write whose retry was waiting; see `replica.TestAStreamGoesOnWhenAReceiptRecallsAWriteWhoseRetryWaits`.
The effect is new at rules level 2. It is about 100 bytes and has no columns, and only such late writes have it. A `seen` that makes changes of a hundred or so forgotten bookings at once has [no room to recall them all](a-seen-has-no-room-to-recall-all.md), and the rest are listed as `archived`.
