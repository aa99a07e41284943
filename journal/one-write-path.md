# One owner for the way of a write

**Decision.** `replica.Service.Advance` takes a client's writes from their arrival to their answer. It is given a `WriteCall` of typed requests and the call's age, does what it can, and names what to wait for: the disk, a move of the view, a commit, or only its next turn.
The API converts, and the node and the simulation wait. A request is encoded as a body only once its answer is in it.

**Figure.** `api/stale.go`'s prediction, `api/owner.go`, `api/ids.go`, most of `node/submit.go` and `node/await.go`, and the simulation's copy of those, became one file of under 300 lines. The simulation can now declare a retry, send a ticket and ask for a stale answer, and it waits for a replay as a node does.
With the new rules a tentative write takes 13 to 22% longer than at 172bb3d7 in a batch of 1,000, and alone 4 to 45% longer on a busy machine; see [below](#what-it-costs).

**Undo it if** a shell ever needs to decide something by what only it can see. Then pass that in as a field of the call, as `Garbled` is, and keep the rest.

## The problem

At 172bb3d7 five files in three packages decided a write's answer. The API chose whether it was stale, and patched `pending` answers afterwards by a second read. The node chose how long to wait for a replay, and what to do if the replica started over.
The simulation had its own version, which never called six of the service's methods and never set three of a submission's fields. So no seed had ever made a declared retry, where several of the known wrong answers lay.

## Options

| | |
|-|-|
| A blocking function in the core, with the waits behind an interface | It reads best. But the simulation would need a goroutine for each call and a way to run them in a fixed order. Only weighed. |
| The replica keeps the calls, and answers them in its `Output` | The shell would shrink further. But a call must outlive its replica, which starts over after an archive or damage, and each step would look at every waiting call. Only weighed. |
| **The caller keeps the call, and steps it** | A call notices by itself that the replica is a new one, from the name of its stream. A wait for a commit still has a channel of its own. |

The call is given its age, and not the time, since the replica's monotonic clock starts again with the replica.

## What the simulation found at once

Run through the real path, the first seeds failed P6: a crew's edit of another's booking got the API's 403, which the simulation had never met. Our first reading was that its check of owners was wrong. In fact the check took the first write's author for the whole batch, and the simulation mixes authors.
To let the refusal stand would have kept such edits from the rules, so the simulated crew now insists, as a declared retry.

The 403 itself had to shrink, since a booking can now change hands. A replica that is behind the session may not know of a handover, and the former owner's retry must still get its result. So neither is refused any more.

## What became simpler

Every tentative answer to a book or an edit of a booking is now fixed when its copy is signed. Three mechanisms went with that.

- **The stale prediction.** It gave a retry an answer that no copy recorded. Now the call only asks less of the view.
- **A pending cancel's late `applied`.** It stays `pending`, as its copy says.
- **Two reasons for an urgent write to queue.** Both protected a first copy from an express one that had been shown nothing. A replica now gives a retry the ticket of the copy that it holds, so they are decided alike.

A replica that stopped during a wait used to answer `pending`, though the copy recorded `booked`. If that then committed as recorded, nothing was listed, and the crew's last word was `pending`. It now gives the recorded answer.

## A wrong guess

We used a ticket wherever there was one. A retry of a covered write whose id had already committed otherwise then claimed the cover again, and the log named two broken covers where one had been given (`TestATicketIsNotUsedOnceItsWriteIsFinal`, which 172bb3d7 had for vouchers). A ticket is now left unused once the id is final.

## What it costs

`BenchmarkSubmit` in `internal/api` goes from the Go client through HTTP to a laptop without a link, with its folder in memory. The machine was busy, at a load of 30 on 32 cores, and the two versions ran alternately.

| µs for each write | 172bb3d7 | 4ce0813a |
|-|-|-|
| in batches of 1,000 | 26.6, 29.7, 27.2, 27.4 | 31.7, 35.6, 33.1, 31.0 |
| alone | 380, 454, 547, 450 | 528, 660, 568, 499 |
| alone, if the token kept no uncovered tickets | | 445, 589, 540, 462 |

In a batch the profile puts the difference in the rules' side of the path. A request is encoded five times, which is 9% of all the time: to check its size, twice to answer it, for its ticket, and as its body. The ticket is 3%. To encode once and patch the hints in would win most of it back, and has not been tried.
Alone, about half of the difference is [the token](session-token.md).

## The audit of an upgraded cluster

Commits of earlier releases are never decided again, but the audit needs the state that they left. The log's JSON has no effects. To count every later commit as unchecked would have ended complete audits for good, and to rebuild old effects from old requests would have brought half of the old rules back.
So `/v1/log?rows=true` gives the stored result of each old commit, without a hold's secret, and the audit applies it. That also works where the old voters had dropped the requests.
