# An outbox that outlasts a killed browser

Every entry of the page's outbox is logged in IndexedDB, with strict durability, before it is sent and before the page says that it keeps it. localStorage stays as the copy that the tabs share. A booking that was lost when the browser was killed two minutes after it was made is now sent at the next visit. We would drop the copy in localStorage if the page could count on Web Locks, which plain HTTP denies it, and once no page of 0.3.1 can share a browser with this one.

## The problem

The outbox was in localStorage, which we took for a disk. It is a cache in the browser's memory. Chromium writes it out after 5 s at the earliest, and rations that to 60 commits and 10 MiB an hour. Our own copy of a fleet of 4,900 units has 610 KB, which uses up three and a half minutes of the ration. So a phone out of reach said "don't make it again", its battery ran out, and the booking was neither sent nor mentioned.

No test had seen this, because every test closed the page in good order. We found it by reading other projects' bug reports about browser storage, and then killing Chromium 120 s after a booking.

## The options

Only the last was built. The others were argued.

| | |
|-|-|
| Move the fleet out of localStorage | The session token is written at every answer, so the ration of commits still runs out. With a tiny fleet a booking was still lost after 20 s. |
| IndexedDB alone, with a mirror in each tab | This was the first plan. The outbox reads, changes and writes back an entry in some thirty places, and two tabs may do that at once. To be sound, each must become a transaction that waits for the page between its read and its write. A tab that is frozen there holds the others up, and a page that is closed there loses the press of the button. The service worker also shows the old page once after an upgrade, and after a rollback that page would not see what waits. |
| Both stores, merged entry by entry at the start | "Only IndexedDB has it" can mean that localStorage lost it, or that an older page has sent it and let it go. "Only localStorage has it" can mean new, or dropped by the user just before the kill. |
| **IndexedDB as a redo log** | One stamp tells those cases apart. |

Each save writes the present state of the changed entries under a new stamp, and a removed entry leaves a record without one. localStorage gets the same stamp. At a start, a record with a later stamp than localStorage has is one that localStorage has lost, and is applied again. Whatever else differs is newer in localStorage, and is logged. That last step is also the whole migration from 0.3.1. All requests of a transaction are blind puts, so none waits for the page.

The removals matter as much as the entries. Without them a booking that the user had dropped at a question came back after a kill, and was sent, since the reason for the question had gone meanwhile.

A tab also logs the other tabs' changes when it hears of them. So the last record is right even if two tabs' transactions cross.

If the disk fails or hangs for 5 s, the write is sent all the same, since the replica's disk is the one that counts. While it is on neither, its card says so. At first a page that could not open IndexedDB refused to start. That would have kept a crew with a full phone from booking, so it now goes on, and recovers when it can.

## The time of an edit that has waited

A cancel counts from when it was made. The page measured the wait only with its steady clock, because a device's wall clock may be set, and too long a wait erases worked hours. That measure ends with a reload, and stops while a phone sleeps. So a cancel that waited for a day paid for the whole shift.

The page now notes how far the replica's clock is from its own at each answer, from the `Date` header. An edit keeps the last such reading, and a new one is taken before it is sent. If the device's clock has gained in between, we can't know whether that was before or after the edit, so the gain is left out of the wait. The result is never too long, with one exception: a clock that goes wrong and comes right again between two contacts, and shows a time after the first of them when the edit is made.

## Slow links and gateways

The page gave each answer 10 s in all. At 256 kbit/s the fleet needs 19 s, so it was fetched again and again, 3 MB in 90 s, and never arrived. The limit is now on silence, and the replica gzips answers from 2 KiB on. We wrap only whole JSON answers and the page's files, and not the server, so no event stream can meet a buffer.

An answer without Emberline's headers is no answer. That took away something that we had relied on without noticing: nginx's own 413 used to make the page send a long series one by one. A series now goes in parts of 200.
