# A covered booking was lost to its own retry

rules-8, history-2. **Open** only for a retry that comes after about 40 later covered answers, or goes to a replica that has yet to hear of the hold and so can't check a voucher. A crew was answered `covered`, and sent the same request to an office, or to a laptop of its camp that lacked it. That copy committed first, and the camp's own hold refused it.

Only a write that records its site and the slot as shown may enter a hold, and the second replica knew neither. Now the session token carries a voucher of about 14 bytes for each covered answer, and a replica copies what it says into a retry.
A voucher has a code that is made with a secret of the hold, so a crew can't make one up. The copy may pass its camp's backlog safely, because [a cover rests on no waiting write](bug-cover-rested-on-another-cover.md).
At first a voucher was used even for an id that was final, so a late retry broke its cover a second time. The simulation found that, and `e2e.TestAVoucherIsNotUsedOnceItsWriteIsFinal` shows it.

We weighed holding the copy back until the covered one comes. That needs a second store of acknowledged writes, and it still loses the slot when the first laptop is dead. A replica's own signature would need its certificates too, which don't fit in a token.
Either way the token must name each covered write, and a token has a bounded size.

`e2e.TestACoveredBookingOutlivesItsRetryAtAnotherSite` and `booking.TestAVoucherLetsOnlyItsOwnWriteIntoTheHold` show the fix, and `e2e.TestAnOldCoveredBookingOutlivesItsRetryAtAnotherSite` and `e2e.TestACoveredBookingOutlivesItsRetryWhereItsHoldIsUnknown` what is left.
The cost is up to 850 bytes in a token while its writes wait. At level 2, `put_hold`, its effect and the checkpoint have gained the secret. A replica of release 0.1.0 drops the vouchers from a token.

What is left has two parts. Without a voucher no mend is possible: the office then has the same request and token whether or not a covered copy waits, and whatever it was shown. A token of bounded size must drop some voucher.
A replica that lacks the hold could pass the voucher on unchecked, for the primary to check. We designed that and did not build it. Any crew could then name any site at any replica, by claiming a hold from the future,
and so get round the turns of a busy primary. And `audit`, which must not have the secret, would have to take the primary's word on every such write. That is worse than a retry which the guide says not to send.

A voucher also [failed once its hold had been ended](bug-a-voucher-died-with-its-hold.md), which is mended.
