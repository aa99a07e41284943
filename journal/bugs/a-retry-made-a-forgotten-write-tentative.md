# After an archive, a retry made a committed write tentative, or unknown

history-1, disk-11. A crew sent a committed write again, at a camp that had forgotten it. Until the copy committed, a read gave the write as `tentative`, and so did an event.
With more than some 7,000 archived UUIDs, the committed view answered 404 for it.

Reads and events found the waiting copy before they asked whether the id had been forgotten. And a waiting write was taken as proof that an id which only the crowded filter matched was new.
Now a tentative copy that may repeat a forgotten write is read as 410, and makes no event. A view that lacks an id answers 410 whenever the sketch may have it.

`replica.TestARetryDoesNotMakeAForgottenWriteTentativeOrUnknown` shows both, and the simulation no longer lets a `pending` read or event of a committed write pass.
The cost falls on new ids without a counter that the filter matches: until they commit, the committed view answers 410 for them and not 404. So does the tentative view, for up to one in 10,000 and for those that ask for closed time.
Where the filter was crowded, a waiting copy whose token had been revoked since still read as a tentative rejection (xarchive-5). Its closed time now counts whatever the cause; see `TestARevocationDoesNotMakeAForgottenWriteARejectedOne`.
