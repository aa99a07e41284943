# No links with release 0.3.1

**Decision.** This release speaks link version 4 alone. It links with 0.4.0, and opens the data of every release. A cluster of 0.3.1 goes through 0.4.0, or upgrades its voters together.

## The problem

One in twelve of the journal's bugs concerned an old release, and three open ones needed a cluster that still ran 0.3.1:

- A large plan with `override` ended every link to a 0.3.1 server.
- A list of changes ended early after a failover from a new replica to an old one.
- An old primary rejected *Put it back in service*, and an old replica answered 409 to a double's retry.

Release 0.3.1 can't be changed, so each would have needed a special case in ours.

## What went, and what could not

The check of a peer's build went, and so did the command line's ways around an old replica, the rule that trucks need level 5, and the wording of `over_limit` as `held` in tickets. That wording was itself a wrong answer.

We had hoped to delete the column coder's version 3 too. But carried files and the proposals in voters' logs are stored in it, so its decoder must stay, and one description serves both directions. Writing them in version 4 would therefore delete nothing, and would make 0.4.0 read files in a way that it was never tested for. They stay at `release.LinkStored`.

The rules of levels 3 and 4 stay as well, since a cluster is at its old level until an administrator raises it.

## Tests that changed

`lastRelease` is now 6c765525, so the test of a rolling upgrade and a rollback runs against that. Three tests needed a link with 0.3.1: the runbook from that release, its replica's stop at level 5, and trucks at level 4. The first two also run against the stand-in for the next release, and those stay. `TestReleases03AreCutOffUntilTheyAreUpgraded` shows that a machine of 0.3.1 keeps taking bookings, and that they commit once it is upgraded.
