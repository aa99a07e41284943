# A camp and a voter named other holders of an archived slot

xarchive-25. Wide random stories showed it, in 2 of 100,000. A change with the cause `held` names in `by` who has the slot now, which is looked up when the list is read. A camp that had forgotten that booking left `by` out, where a voter gave it.
So two replicas with the same writes had different lists.

Now every replica looks only at the part of the slot that is in open time, which all of them know. The cause of a change already went by that rule.
`booking.TestACampAndAVoterNameTheSameHolderOfAnArchivedSlot` fails without it. The simulation used to leave `by` out of its comparison for such slots, and now compares it.

It costs a voter's `by` for a slot that is held only in archived time. A voter's list of bookings still says who had it.
A base could keep those bookings instead, but a later `seen` or a recalled booking can bring up any archived slot, so it would have to keep them all.
