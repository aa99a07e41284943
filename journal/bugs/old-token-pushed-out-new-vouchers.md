# An old token pushed out the newest vouchers

xcovers-1, review-1. A client whose read overlapped a write sends both tokens. If they were full of vouchers, the merged token lacked the newest, and a retry of that very write could lose its cover.

Each voucher of the older token counted as new and pushed out the next, until the older token's were all that was left. Now a merge keeps them in the order of their answers, and trims afterwards.
`api.TestMergedTokensKeepTheLatestVouchers` shows it. It cost nothing.

That mend still failed when more than 40 covered writes overlapped (review-1). Each answer has the same old vouchers and one new one. Once the merge had dropped the old ones, the next token brought them back as new,
so of 41 such answers only the last kept its voucher. A merge now remembers what it has dropped. `api.TestABurstOfCoveredAnswersKeepsItsLatestVouchers` shows it.

Vouchers also left little room in the 1 MB of a request's headers. A session with 1,024 open requests and about ten streams would have been refused for good, so this fix let headers have 1.75 MiB, which a stranger can make a replica hold too. Today they may have [2,040 KiB](an-old-token-pushed-a-new-list-out.md). The first choice was 2 MiB, which is more than the tokens need and failed `TestOversizedRequestsAndBombsStoreNothing`.
`api.TestAHeaderHasRoomForTheVouchersOfAllOpenRequests` shows that.
