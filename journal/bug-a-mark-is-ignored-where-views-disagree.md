# A change can go untold where a crew's own writes commit far out of order

xreach-8. **Open.** This is what is left of [xreach-4 to xreach-6](bug-a-second-seen-was-taken-for-an-old-one.md). A notice has one last word, and the rules must guess whether a write that comes later was made before it.
A crew acknowledges a dispatcher's move, but its view ignores that `seen`, since the lost copy of an amend stands elsewhere there. It then acknowledges what it sees. The log counts the first `seen`, and ignores the second as the older one.
`TestAMarkCountsThoughItsViewIgnoredTheSeenBefore` shows it, with six writes.

Random stories met 5 such orders in 1.2 million. Each had seven writes about one booking, all from different replicas, and one had no `seen` at all. Where the crew's ids have no common `CLIENT`, three writes can do, and 4 orders in 1,000 did.

One attempt doubted every mark that comes after a `seen` of other slots. That mends the test. But a mark that is merely sent again, or late from a second device, looks the same, and would bring back a change that has been acknowledged.
It also does nothing for the stories without such a mark. A whole mend needs one order of all an owner's words, which the log doesn't have for copies that are outside the session.

A second person's stories had more cancels and lost copies, and left 23 orders of 720,000 untold, the shortest with five writes. Two more attempts erred on the side of listing, and neither was kept:

- Every outdated mark with other slots than the owner knew put the notice in doubt. That left 6 orders. But a crew that reads its list, amends a booking and then acknowledges the list would have that booking listed again.
- A `seen` that a later one had overtaken ended no doubt. That mended a single story. Both together left 5 orders.

In most of the rest, an earlier cancel or amend commits after a later `seen`, and wipes out what that had acknowledged, or an earlier word replaces an amend whose lost copy came first.
What is left to try is a notice that keeps the id of the owner's last `seen`, even of one that was ignored, and a mark that repeats that id. Counters would then order those words too. It changes both formats, and does nothing for ids without a common `CLIENT`.
