# A change can go untold where a crew's own writes commit far out of order

xreach-8. **Open.** This is what is left of [xreach-4 to xreach-6](bug-a-second-seen-was-taken-for-an-old-one.md). A notice has one last word, and the rules must guess whether a write that comes later was made before it.
A crew acknowledges a dispatcher's move, but its view ignores that `seen`, since the lost copy of an amend stands elsewhere there. It then acknowledges what it sees. The log counts the first `seen`, and ignores the second as the older one.
`TestAMarkCountsThoughItsViewIgnoredTheSeenBefore` shows it, with six writes.

Random stories met 5 such orders in 1.2 million. Each had seven writes about one booking, all from different replicas, and one had no `seen` at all. Where the crew's ids have no common `CLIENT`, three writes can do, and 4 orders in 1,000 did.

One attempt doubted every mark that comes after a `seen` of other slots. That mends the test. But a mark that is merely sent again, or late from a second device, looks the same, and would bring back a change that has been acknowledged.
It also does nothing for the stories without such a mark. A whole mend needs one order of all an owner's words, which the log doesn't have for copies that are outside the session.
