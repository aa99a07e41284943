# A chain of made-up marks crashed every voter at the next archive

security-4. A crew with an ordinary token sent three batches of `seen`, with 2.3 million marks of bookings that don't exist. Each gave the id of the next as its version.
Nothing seemed wrong until the season was closed. Then every voter overflowed its stack while it made the base, and did so again at each start.

A base keeps the write of which an owner has last learnt, and `survivors` went on from there by recursion, to that id's own notices. A mark may name any id.
It now keeps that one write, if there is one, and doesn't follow its notices. Nothing recurses, and the chain is in no base.
The notices of bookings that have yet to come [must stay](a-base-forgot-what-came-ahead.md), and made-up marks leave such notices too. Those are kept one by one, like the cancels that came ahead.

`TestABaseDoesNotFollowAChainOfMarks` shows it. A crew that makes up marks still makes every later base larger, by about what it has sent, as it can with cancels or with bookings for a far date.
The first form of this fix kept only 4,096 such notices for one owner (xarchive-3). Beyond that a camp did not tell of a failed amend, so the ceiling is gone; see `TestABaseKeepsEveryAmendThatCameAhead`.
