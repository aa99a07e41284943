# A voucher was no good once its hold had been ended, or put again

check-1. A dispatcher ended a hold and put it again, while its camp was cut off and went on giving covers. A crew sent a covered request again at an office, and lost it to its own hold, with no breach.
[The independent check](../independent-check.md#after-the-second-round-of-fixes) showed it with seeds 882006 and 882010.

[A voucher](cover-lost-to-its-own-retry.md) is checked with its hold's secret, and the state forgot that with the hold. Now it keeps the id, the site and the secret of a hold whenever that is put, ended or stood down, for the last 4,096 such changes.
So the retry fares just as the covered copy would. A hold that is put again for the same site also gets its old secret, so a replica that knows it only as it was can check the new vouchers.

`booking.TestAVoucherOutlastsItsHoldAndACheckpoint` shows it, as do `e2e.TestACoveredBookingOutlivesItsRetryAfterItsHoldWasEndedAndPutAgain` and the two tests after that.
It costs about 50 bytes for each such change, and new formats of the checkpoint and the base.
