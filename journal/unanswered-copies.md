# The copy of a write whose answer was lost

**Decision.** While a later change's fence stands, a write by the same author to the same row is also `superseded` if its id has the same `CLIENT` as that change and a lower `COUNTER`.
The command line keeps one `CLIENT` for such writes in its profile, and the page keeps one for all its tabs. For ids of any other form the case can't be avoided at a price that we would pay.

**Figure.** Without the rule the simulation first fails at seed 531, and `TestAnUnansweredCopyDoesNotUndoALaterAmend` fails. The rule adds nothing to a token, a write or a commit.

**We would undo it** if clients commonly shared one `CLIENT` among sessions that change the same booking out of counter order, or if tokens came to carry ids.

**What is gone.** Fences have become [counters and lines](order-belongs-to-requests.md). Commit 172bb3d7 is the last release that has the old form.

## The problem

A crew's amend is stored at one replica, but the answer is lost. The crew sends it again at a second replica, and then makes a later amend at a third. The later amend sets a fence against the session's writes,
and the session knows only the second copy. If the first copy commits between the later amend and the second copy, it undoes the crew's last word. We knew of this from reading, and had listed it as a limit.
The simulation couldn't see it: its model took each write's positions from the replica, so it agreed with whatever the token said. It now also judges by the order in which each client made its changes.

The second copy has not committed in this case, so the fence still stands. That is why the rule needs to hold no longer than the fence does.

At first a row remembered only the last change that had set a fence on it. That was wrong: the next one may come from the author's other device, or have less to wait for. Two seeds in 12,000 showed it.
A row now keeps each such change while its fence stands, and drops one early only if a later one stops all that it would.

## The retry of an earlier change

The counter must also work the other way. A crew amends twice in a cut-off camp, and sends the first amend again at an office, because its answer was lost. The retry goes with the session as it is by then.
So its fence covered the second amend, which was `superseded` by the earlier one. The independent check found that by reading. From level 2 on, no fence stops a write that has its `CLIENT` and a higher `COUNTER`.

With UUIDs only the first copy can show the order. If it commits as a duplicate from behind its own retry's fence, the fence is lifted from the rest of that stream, whose writes would have stood had that copy come first.
The fence is now [replaced by the first copy's](bugs/a-retry-fenced-another-device.md), for any id. That doesn't help if the later change commits before that copy. So a superseded amend is listed as a change unless the counters prove it the earlier one.
A client with UUIDs is thus also told of amends that it really has replaced.

## Ids that outlast a run

Each run of the command line, and each tab, used to draw a new `CLIENT`, so the rule never helped between them. They did so because a saved counter starts again when its folder is restored, and then reuses ids.
The saved counter therefore keeps up with the clock, in tenths of a second. That makes an id ten digits longer, so only writes that overwrite something have one. The page's amends need none, since they name a version.
`TestAnUnansweredCopyDoesNotUndoALaterCommand` and `TestMovesAreCountedAcrossTabs` fail without this.

## Why other ids can't be helped

The first copy is accepted before anybody knows that its answer will be lost, so it is an ordinary write. It has an author, a position, a stamp and an id. The session never learns its position or its stamp,
and the author's other device has the same name. That leaves the id, unless every change carries a session's id too, which every uplink would pay for. The replica that takes the second copy can't know that it is one.
So the later change would have to list the ids of all the session's waiting changes of that row, and the token those of every row, which has no bound in a cut of 36 hours.

## No server can place a bare resend

Take two crews whose sessions have booked under `a:11`. The first sends the amend `a:12` to a dark camp, loses the answer, makes `b:13` at the office, and sends `a:12` there again. The second makes `b:13`, and then makes `a:12` for the first time. The office gets the same bytes from both, and must answer finally while the camp is dark. The first crew's last word is `b:13`, and the second's is `a:12`. Whatever the office does is wrong for one of them.

So only the client can give the order. The command line keeps one `CLIENT` across runs, now for cancels too, and a plan's steps share it. The page names a version. A library is safe while one client lasts, and **not across a restart**. To go on with the saved `CLIENT` would give two programs that start from one saved session the same ids. To rank every id of the old `CLIENT` before the new would supersede the old program for good, if it still ran.

What could work is untried: the saved session lists its unanswered ids, and later edits say that they follow those. That changes the saved form in three libraries, and needs a new field in a write.

## Options that we weighed, and did not build

- **Ids in the token.** That would serve any form of id, and so the command line too. But a token of 1 KB can name only some dozens, and the token, the request and the fence would each need a new field.
- **Rejecting all of the author's writes to the row while the fence stands.** That would also reject a change from the author's other device, which may really be the later one.
- **Going by the counter always, with or without a fence.** That would change the results of clients that use no session, and send their ids out of order.
