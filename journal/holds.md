# Holds

**Decision.** Inside a hold that is in force, a slot goes only to a write of that site which was shown that very slot. A replica says `covered_by` only if nothing tentative can take the slot back,
and the primary records which cause broke a cover. [spec/writes.md](../spec/holds.md) has the rules.

**Figure.** In `settle --size small --holds`, 9.5% of the camp's blind books and amends changed, against 20.7% with `keep` alone. Other sites' rejections rose from 14.6% to 15.6%.

**We would undo** the one rule if crews often needed to amend old bookings inside another site's hold, which it forbids. We would drop dormant holds if `gap` turned out to be common.

## Measured

One seed, on a machine that others were using. Each row is the last of its runs; the one before gave 21.6 and 9.5 for the first column.

| `settle --size small` | changed | of which first `pending` | covered | camp's first choices | others' first choices | others rejected | held resources idle | bytes up a write |
|-|-|-|-|-|-|-|-|-|
| `--keep-shown` | 20.7 | 2.1 | | 20.3 | 19.5 | 14.6 | 59.4 | 10.8 |
| `--holds` | 9.5 | 1.4 | 58.3 | 14.4 | 17.3 | 15.6 | 59.5 | 11.1 |

The aims were 20 and 10, so **`keep` alone misses its aim**. A write that was acknowledged as `pending` counts as changed. Without those the figures are 18.6 and 8.1, which is what
[the rules give without replicas](which-resources-to-hold.md). We think that they come from the benchmark's resending, which puts a session ahead of its replica, at up to 10,000 writes a second.

250 covered results changed, of about 87,000: 221 by `same_site` and 29 by `edited`. None lacked a cause. In the run before, 213 of 218 such `same_site` had lost to a resent copy of the very same write.
That cause, which is now called `retried`, is recorded on the covered copy, which is the duplicate. A client that resends only for want of an answer never sees such a cover.

An earlier run failed the model's check, on one write that was waiting for its commit. Its data was not kept, so the cause is unproved. We found one fault that fits, and mended it:
a wait that ran out gave a fresh tentative answer, and not the one that the write records. Two whole runs since have agreed with the model.

## The parts

| | where |
|-|-|
| The rule, and `put_hold` | `booking/hold.go` |
| When a result is covered, and why a cover broke | `booking/cover.go` |
| Which tentative writes are sure, and which slots are in doubt | `state/forecast.go` |
| Putting a hold in force | `replica/steward.go` |
| [Standing it down](standing-a-hold-down.md) | `booking/keepers.go`, `replica/keeper.go`, `replica/standdown.go` |

Each resource lists the holds and service windows that have it. A state without holds costs a write one comparison, and a search one look at a list that is empty.

## A free slot may not be free

Since [rules-9](bugs/cover-rested-on-another-cover.md), every slot that a waiting write has freed is in doubt. This section tells how it was first built.

A camp amends a booking out of its hold, and books the freed slot. If the amend loses its new slot at the commit, the old booking stays, and the second booking fails.
So a slot is **in doubt** if an uncovered tentative write has freed it, or was shown it and lacks it. We weighed three ways to know that.

| option | |
|-|-|
| Scan the tail for each answer | The tail may have 200,000 writes. |
| Cover only slots that are free in the committed state too | Simple, but no slot that the camp has cancelled could be covered again. |
| Two effects that only tentative results have | Chosen. The overlay's undo log keeps them right through a rollback. |

## Telling the causes apart

A booking doesn't record its site, and two million of them shouldn't. A hold records two commits instead: when it was last put or stood down, and when it came into force. The write carries the first as its replica knew it.
If that differs, the hold was released. If what is in the way committed between the two, it fell in the gap. Anything later is a divert, which the hold lists, or else must be the site's own.

A covered amend can be broken, and then a covered booking of the slot that it freed is broken too. At first that was put down to `same_site`, as was all else that had no explanation.
The word then hid a bug: a camp relied on a hold that it knew only from a receipt, and was told that one of its own had taken a slot which an office had booked before the hold.
Now `same_site` needs a booking in the way that came in while the hold was in force, and the rest is `unfounded`, which blames nobody. One doubt is left: a hold lists only its last 256 diverts, so an older one passes for `same_site`.

## A retry at another site

[Vouchers](bugs/cover-lost-to-its-own-retry.md) have since mended this for a client that has had the covered answer. What follows holds for a copy without one.

A request is covered in a cut-off camp, and is also sent to an office. That copy commits first, and the crew's own hold refuses it. We found no sound rule that prevents this,
because to the primary the copy is exactly an outsider's request, of which no other copy may exist.

| option | why not |
|-|-|
| Judge the copy as the hold's own, by its author | A hold belongs to a site, and a token has none. Nor does the office know which slot the camp showed. It might grant one that the camp has promised to another crew. |
| Let the covered copy decide the id when it comes | The first result is final by then, and may have been read as such (P4). If it got a fallback, the request would take effect twice (P2). |
| Let a write that meets a hold wait for that hold's site | Every outsider's fallback or rejection would wait as long as the camp is away, with all later writes of its replica. A session that names a write at the camp is no proof of a retry, and a client that got no answer has no such session. |

So it is a cause of its own, `retried`, on the covered copy and in the change. A client that resends only for want of an answer never saw the cover.

## When the backlog is in

The number of a server's waiting writes never reaches zero in a busy camp, and it lags while the server catches up. So the server itself says whether it still has writes from the time when it was out of touch.
Voters share what they hear of servers, apart from what they hear of sites, since a laptop that is in town must not make its camp seem connected.

## How many files an operation touches

`move` came first, and touched 15 files outside the tests and the lab. Eight were in `booking`, each with one more case in a switch. So an operation is now one type and one row of a table, in `booking/operation.go`.
These files name each addition today:

| | `booking` | `state` | `api` | `client` | command line | others | all |
|-|-|-|-|-|-|-|-|
| `move` | 3 | | 4 | 1 | 2 | | 10 |
| Service windows | 4 | 4 | 4 | 2 | 1 | | 15 |
| Divert | 10 | | 2 | 1 | 1 | 1 | 15 |
| Holds | 6 | 4 | 7 | 3 | 1 | 1 | 22 |

Nothing in `bayou`, the store or the commit group names any of them. Divert is spread out because it is a part of `book` and `amend`, and not an operation. The API still takes four files for each operation.

## The first upgrade

`TestUpgradeUnderLoadWithACampDark` takes a cluster from 0.1.0 to this build one replica at a time, under load, and raises the level while a camp is dark. The camp returns on 0.1.0.
With `-dark-writes 200000`, its writes had committed 8.5 s after its link came back, before it was upgraded. Others made 6,139 writes during the test, and none was lost or refused.
The camp's writes carry no `shown`, so `keep` does nothing for them, and they are outsiders even to their own site's hold. Upgrade a camp before it is to rely on one.

## A voter that has just started

It used to count the 30 s from its own start. Torture restarted voters every 20 s, and a hold never came into force. We first had voters tell each other for how long they had missed a server.
That left out a cluster with one voter, or one whose voters all restart: the simulation found a camp that relied on its hold before it was in force.

Now a voter that has had no word of a server since it started, even through the others, assumes the worst after 15 s. That needs no message of its own.
The price is that a camp which takes longer to find a restarted office has its hold in force for a moment. In the seed that we looked at, a connected camp took 9.3 s.

## Checks

`emberlab sim --holds` cuts a camp off for over a minute, amid the usual faults, with a failover at the moment of the switch, a flapping return, and laptops that are apart, restored or moved.
The plain model judges every result and every cause. The simulation also knows which writes a replica had seen, so it refuses `same_site` unless something really was unseen or broken.
The seeds hardly ever reach `same_site`, so a script does, under the same checks (`TestPartsOfACampTakeTheSameCoveredSlot`).

| planted bug | seeds of 100 that failed | also caught by |
|-|-|-|
| A fallback may enter the hold | 83 | `TestASitesOwnFallbackStaysOutOfItsHold` |
| A failed amend frees its slot: an uncovered amend leaves no doubt | 2 | `TestOnlyASureEditFreesASlotForACover` |

The model alone can't catch the second, since the log doesn't say what a replica had seen. It was caught so narrowly that it got a test of its own.
The model was written by the same hand as the rules, so it guards against slips and not against a misreading.
