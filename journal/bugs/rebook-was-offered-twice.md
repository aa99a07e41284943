# *Rebook* was offered again, and booked a second unit

clients-4. A card said "It is being rebooked" only while the outbox had the rebooking or its acknowledgement. Both could be final before the list was read again, and then the button came back.

The browser now remembers the last 200 changes that it has made good, for all its tabs and across reloads, and forgets one only if its rebooking fails after all. A press is checked against that again just before the write is made.
`TestLostBookingIsRebookedOnce` shows it. Two devices can still each rebook, if neither has heard of the other.
