# `cancel` of a refilled loss said "applied", and freed nothing

**Found by** a tester (a model), in 0.4.0.

**How it showed.** `changes` lists a refilled loss under the lost id, with the new unit. A cancel of that id exited 0, and the unit stayed booked. Also, `changes BOOKING` said "No changes" of a second loss under the same request.

**Cause.** The rules apply a cancel of a lost book, and `cancellable` passes any book of the profile. A refilled change names only the first of its losses.

**Fix.** `cancel` and `release` look for the booking that fills the request, name it, and exit 3. If the booking still holds a part, they only warn. The write is still sent, since it keeps a tentative loss from coming back. `changes BOOKING` reads the list apart for the ids that it has not found.

**Cost.** Two more reads before each cancel or release of one booking, and three for a lost one. They hold it up for at most 20 s.

**Tests.** `TestGivingBackARefilledLossNamesTheNewBooking`, `TestASecondLossUnderOneRequestIsFoundByItsID`.
