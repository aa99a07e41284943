# A padded ticket made a write that no peer took

**Found by** a tester (a model), at 6c765525.

**How it showed.** A crew sent a large amend again at another replica, with a ticket whose parts were each at their limits. The answer was `booked`. Every peer then ended its link at that copy, and no later write of that replica left it.

**Cause.** The copy of a repeated id was stored without the check that peers run. The ticket and the copy's own answer together passed the limit on a body. This was [the second bug](a-large-plan-without-an-id-cut-its-replica-off.md) of its kind, and the first had been mended only for its own case.

**Fix.** `makeSendable` runs the peers' check on each body before it is stored. If that fails, the write is stored as pending and without its ticket. It can't be refused there, since the earlier writes of its batch have been added. An express copy that fails the check is not made. A start leaves out any saved write that peers would refuse, and sends the writes behind it again.

**Cost.** Each new write is decoded once more.

**Test.** `TestARetryWithAPaddedTicketIsStoredAsPeersTakeIt`.
