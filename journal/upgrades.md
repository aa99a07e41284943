# Upgrades

**Decision.** Links, folders and rules each have a number of their own. A replica passes on what it can't read, and stops, without skipping, at an effect that it
doesn't know. The rules level is raised by a write in the log, once every voter supports it. [docs/upgrades.md](../docs/upgrades.md) is the operator's side, and
[the specification](../spec/versions.md#changing-a-format) the developer's.

**Figure.** Three runs of `torture --next` of 90 s each, on nine replicas, had 55 upgrades and 28 rollbacks among 242 faults.
They acknowledged 113,355 writes and broke no promise. The next release in those runs was the stand-in described below.

**What would undo it.** A feature that needs a new effect in most writes. Raising its level would then stop every old replica at once, and we would need effects that an old replica may ignore.

## The problem

One number covered links and folders. A laptop that was given a new build refused its own folder, so its acknowledged writes could not commit until it was
downgraded. A voter that was wiped and given the new build got no links. And an effect that a build could not decode was skipped without a word.

## Options

These were weighed, not measured.

| Question | Chosen | Lost, and why |
|-|-|-|
| Where the link version is agreed | In the TLS handshake (ALPN) | In `Hello`. The first messages follow it without waiting for an answer, so they would cost a round trip or have to be of the lowest version. |
| Where a new cluster's level is kept | In its root certificate | As commit 1. An empty replica would not know it, and every first commit number would have moved. |
| How a decoder of columns learns the version | The first message of a model names it, in one byte | Told by the connection. A carried file has none, and the two ends could be given different numbers. |
| What an old replica does after the level is raised | Goes on until an unknown effect | Stops at the upgrade write. That is simpler, but stops a dark camp for features that nobody uses. |
| Who checks a write that needs a higher level | The primary alone | Each relay, as far as it can. A bad write ends a link, so a thief could have new voters cut off an honest old relay. |
| How the voters know who would stop | Camps report their laptops, and voters save the list | Asking at that moment. The camps that matter are the dark ones. |
| How the next release is tested before it exists | A build tag with one more operation, hint, effect and column coding | A flag at run time, which would ship a way to make effects that nobody else knows. |
| How a release's folders are kept | Its own bytes, as PEM blocks in one text file of about 95 KB | Made afresh by each test run. That needs the history, and the old build's libraries, for ever. The mixed cluster does need those. |

## What the tests found

- **A rollback that came too late showed less than before.** A stopped replica stores commits that it can't show, so we had excused it from its [mark](old-folder.md).
  In `torture`, a laptop that had served commit 95,237 was rolled back, and was then ready at commit 70,965. The mark now follows what was applied as well as synced,
  so the exception is gone, and such a laptop holds its reads back.
- **A clean stop refused writes.** Requests were cancelled at the signal, so a write on its way to the disk got 503. The runbook's load met that at its second restart.
  Requests now get a second to finish.
- **A stopped replica said 404 for a write that it had acknowledged.** This one was found by reading. After a restart the write has left its tail, and its commit is beyond the stop. It now answers 503.
- **A restarted primary said 404 for a write that it had acknowledged,** for the moment before its commit. Its view had only the writes of its new stream. That has nothing to do with
  releases, but a rollout restarts voters often. A read now waits for any write that is in the tail.
- **Ignoring every unknown kind of message from 128 on** let a peer send nonsense without losing its link, which a test of hostile peers noticed. Only 128 to 191 are optional.

One more run, of 120 s at 1,000 writes a second on a machine with five times more work than cores, was not clean. A camp's server that was replaying a long tail took
up to 3.5 s to acknowledge 17 writes, which breaks "no needless wait". It had not been upgraded or rolled back. The likely cause is that an acknowledgement may wait 2 s for a replay,
and 0.5 s more with `stale=ok`. That is not fixed.

## Limits

- A stopped replica doesn't learn of later revocations, and its tail keeps every write that passes through it until it is restarted.
- After a restart, a stopped replica's tentative view has lost the writes that committed beyond the stop, so its tentative results are worse guesses than before.
- A new client that sends a new field to an old replica gets 400, and must send the write again without it.
- The first start after a change of level reads the whole history, since the checkpoint is another release's. That was not timed.
