# A diverted booking hid the one that fills its request

**Mended.** A request's key names the last booking that was active under it. Any row with slots set that key, and a diverted booking keeps the time that it has worked.

So a plan that booked a replacement, and then diverted the first unit, left the key at the diverted booking. The next book under that number then got a second unit, for good. A receipt that stated the diverted row again did the same to a camp's tentative view.

Only an active row now sets the key. `booking.TestADivertedBookingDoesNotHideTheOneThatFillsItsRequest` has both stories.

We found it by reading, while trying plans, requests and the record together. After the mend, 2,100 random writes on real processes found nothing more. They had plans, retries, urgent writes, a hold, two archives and a crash. The check compared the unfilled requests, the feed and the histories with the bookings at a voter and two camps.
