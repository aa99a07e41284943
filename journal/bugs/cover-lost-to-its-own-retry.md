# A covered booking was lost to its own retry

rules-8, history-2. **Mended in 0.3.0** for any retry with [its ticket](../session-token.md). Without one no design can help, and the crew is told. The rest is as it was written for 0.2.0, which left it open for a retry that comes without its voucher, as after about 40 later covered answers, or at a replica of 0.1.0, which drops it, and for an earlier copy of which the covered request shows no sign, as when its answer was lost and the retry is not [declared](keep-did-not-hold-a-retry-elsewhere.md#when-the-first-answer-was-lost). A crew was answered `covered`, and sent the same request to an office, or to a laptop of its camp that lacked it. That copy committed first, and the camp's own hold refused it.

Only a write that records its site and the slot as shown may enter a hold, and the second replica knew neither. Now the session token carries a voucher of about 14 bytes for each covered answer, and a replica copies what it says into a retry.
A voucher has a code that is made with a secret of the hold, so a crew can't make one up. The copy may pass its camp's backlog safely, because [a cover rests on no waiting write](cover-rested-on-another-cover.md).
At first a voucher was used even for an id that was final, so a late retry broke its cover a second time. The simulation found that, and `e2e.TestAVoucherIsNotUsedOnceItsWriteIsFinal` shows it.

We weighed holding the copy back until the covered one comes. That needs a second store of acknowledged writes, and it still loses the slot when the first laptop is dead. A replica's own signature would need its certificates too, which don't fit in a token.
Either way the token must name each covered write, and a token has a bounded size.

`e2e.TestACoveredBookingOutlivesItsRetryAtAnotherSite` and `booking.TestAVoucherLetsOnlyItsOwnWriteIntoTheHold` show the fix, and `e2e.TestAnOldCoveredBookingOutlivesItsRetryAtAnotherSite` what is left.
The cost is up to about 910 bytes in a token while its writes wait, with [their stamps](an-old-token-pushed-a-new-list-out.md). At level 2, `put_hold`, its effect and the checkpoint have gained the secret. A replica of release 0.1.0 drops the vouchers from a token.

A replica that had yet to hear of the hold could not check a voucher, and dropped it. Now it answers `pending`, and passes the voucher on in a hint. The primary checks it, and logs the write with the site and the `shown` of the covered copy.
Until then the write has the site that accepted it, so a false voucher gets round no turns. `audit` needs no secret, since the entry looks like that of any other voucher.
`e2e.TestACoveredBookingOutlivesItsRetryWhereItsHoldIsUnknown` and `booking.TestAVoucherThatIsPassedOnLetsOnlyItsOwnWriteIntoTheHold` show it. It costs one more hint at level 2, and the body that voters keep of such a write is not the one that was signed.

Without a voucher no replica can mend it. In one history the camp has covered this request, and in another it has given the slot to a different one. The office has the same request, token and log in both, and must let the write in only in the first.
It could only hold back every write that meets a hold in force, and all that follow it, until the camp returns. And a token of bounded size must drop some voucher, since each names its own request and slots.
A sender that has kept the covered answer's own token can always send that.

A voucher also [failed once its hold had been ended](a-voucher-died-with-its-hold.md), which is mended. So is [a cover for a retry whose token showed that there might be an earlier copy](a-stale-answer-was-called-covered.md).
