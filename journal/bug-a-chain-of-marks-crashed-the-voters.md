# A chain of made-up marks crashed every voter at the next archive

security-4. A crew with an ordinary token sent three batches of `seen`, with 2.3 million marks of bookings that don't exist. Each gave the id of the next as its version.
Nothing seemed wrong until the season was closed. Then every voter overflowed its stack while it made the base, and did so again at each start.

A base keeps the write of which an owner has last learnt, and `survivors` went on from there by recursion, to that id's own notices. A mark may name any id.
It now keeps that one write, if there is one, and doesn't follow its notices. Nothing recurses, and the chain is in no base.
The notices of bookings that have yet to come [must stay](bug-a-base-forgot-what-came-ahead.md), and made-up marks leave such notices too. So a base keeps at most 4,096 of them for one owner.

`TestABaseDoesNotFollowAChainOfMarks` shows it. The cost is that ceiling: beyond it a cut-off camp may not list a change of such a booking until its book commits. It touches only the owner that has exceeded it.
