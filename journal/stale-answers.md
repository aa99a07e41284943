# Stale answers, and what a session covers

**Decision.** `stale=ok` lives in the API alone. A request is tried with its session, and if the replica is behind, once more without it.
The answer's token is the union of both. An event's id, which is a commit number, is itself a session token.

**Figure.** In a cut-off camp with 200,000 tentative writes, a stale write was answered with its result in 3 ms (three tries), and a batch of 10,000 in 0.22 s with none
`pending`. The machine was busy.

**What would undo it.** The API tells a write's own result from another's by comparing requests. If replicas stopped keeping the requests of tentative writes,
the core would have to give that answer itself.

## The problem

A crew that had read once at an office got only 503 and `pending` in its cut-off camp, for the rest of the outage. P5 asks for that, and no command or page offered a way out.
`session/reset` did not help, since it keeps the commits.

## The result of a stale write

The write is always submitted with the real session, so that the core knows what the client has done. These ways to get its result were weighed, and only the last was built.

| | |
|-|-|
| A flag in the core | It would spread a matter of the API through the replica and its shell. |
| Submitting the write again without the session | A replica that can't tell a retry from a different write would take a second copy, and each try waits for the disk. |
| Reading the id without the session | Alone this is wrong: with truncated history, a different write under a used id was given the first write's result. So the result counts only if its record has the whole request, and that is the same, by the same author. Otherwise it stays `pending`. |

## Two ways in which a session missed a commit

**Events.** A stream said `committed`, and the next read, in a camp that had just been cut off, said `tentative`. Headers are sent before the events, so they can't cover them.
A full token in every event would have added nothing, because a commit number is all that a committed result needs. So the id is accepted as it is, and the Go client, `watch` and the page add it to their sessions.

**Revocations.** A replica heeds a revocation as soon as it has the commit. With a long tail its view shows that commit only after a replay. `/v1/revocations` listed it as committed meanwhile, and the
next read of the same write said `tentative`. We found this by going through every route, and saw it on real processes with a tail of 60,000. Now the view decides what is listed as committed.
The other routes take their results from a view, which advances the session.

One garbled token also used to discard the good ones in the same header. They are now kept.

## Why the checks missed these

The simulation has no HTTP, and `torture` reads neither events nor revocations. The API's document said that events don't advance the session, so the independent check did not expect them to.
All three count a 503 as a right answer, however long it lasts.
