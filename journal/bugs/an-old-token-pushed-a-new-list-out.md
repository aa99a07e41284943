# An old token pushed a session's latest pending writes and vouchers out

token-1. An attack on the mend of [check-6](keep-did-not-hold-a-retry-elsewhere.md) showed it. A batch replaced the token's whole list of pending writes with `keep`, while another write of the session was under way.
That write's token brought the old list back, and the join dropped the new one. A retry could then be shown what its first copy would not keep. Vouchers are joined in the same way, so a cover could be [lost to its retry](cover-lost-to-its-own-retry.md).

**Cause.** Of two lists with nothing in common, the join took the one whose token had a later write for the newer.

**Fix.** A token has a logical clock for each list, and each item a stamp from it. What a request adds is stamped later than all that it was sent with, and the join keeps the latest stamps. So an item gives way only to those that came after it or overlapped it.
`replica.TestAnOverlappingWriteLeavesAFullBatchOfPendingWritesInTheToken` and `replica.TestAnOverlappingWriteLeavesAFullBatchOfVouchersInTheToken` fail without that, as do `replica.TestOverlappingRequestsNeverPushAnItemOutForAnEarlierOne` and `api.TestTokensSayWhichOfTwoListsIsTheLater`.

**Failed attempts.** We first only counted what each list had dropped. In 8,000 random histories, that lost a checksum which had to stay in 9, and a voucher in 51. The old join did so in 2,595 and 2,019, but not in 13 of those 60.
Ordering each item by that count and its place in the list still lost a voucher in 3.

**Cost.** A new part of the token, of about a byte for each item. Its clock stays once a session has had one. A request's headers may be 2,040 KiB rather than 1,984.
With one clock for both lists the stamps could lie far apart, and the tokens of 1,024 open requests then outgrew that. A higher limit would have let in the 2 MiB that a hostile client must be refused, so each list has its own clock (`replica.TestWhatOneListGainsLeavesNoGapInTheStampsOfTheOther`).
Stamps order only the tokens of one session. If those of two unrelated sessions are joined and a list overflows, the one with the lower clock loses its items first. A reset at release 0.1.0 drops the clock with the lists, and so begins such another session.
