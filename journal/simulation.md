# Deterministic simulation

**Decision.** We run the production replica on a simulated clock, network and disk, under random faults, and check every promise as it runs. A seed repeats a run exactly.

**Figure.** On the first core, a sweep of 50,000 seeds with 1.2 million faults passed. Yet a later one of 5,000 found a bug that needs three accidents.
The simulation catches 26 of [28 bugs planted](planted-bugs.md) in the present core.

**We would undo** it if keeping the core deterministic cost more than the bugs that it finds.

[The judges of the present rules](judges.md) have an entry of their own.

**What is gone.** The sweeps and planted bugs below are of the first core. Commit 3a356a2 is the last that has it, and a seed repeats only at its own commit.

## How to run it

`internal/lab/sim` runs the production `replica.Replica`, with its real store, wire encodings and Raft, on a simulated clock,
network and disk. Only the shell is replaced: where `node` has a goroutine, the simulation has a chain of events.
[The core was shaped for this](deterministic-core.md).

    go test ./internal/lab/sim                  1,000 seeds (25 with -short or -race; -seeds N for more)
    emberlab sim --seeds 50000                  a sweep; the first failing seed is told as a trace
    emberlab sim --seeds 1 --replicas 600       5 voters and 35 camps of 17
    emberlab sim --thief                        with a laptop that lies
    emberlab sim --from 332 --trace             one seed, with every message

## A run

A seed draws the cluster, its links, the speed of its disks, and a subset of 24 kinds of fault (`faults.go`). For 8 to 30 simulated
seconds clients roam with their tokens, send batches, retry, reuse ids, change their minds and fight over six tenders. One seed in 50 has a batch so costly that sites must take turns at the primary. One seed in 40 adds 24,000 to 68,000 writes in bulk, of which at least
14,000 in a camp that is cut off. One in four then keeps a camp cut off until it agrees by itself. Last, all is mended, and the cluster
has 60 s to settle.

| | checked |
|-|-|
| P1 | Each acknowledgement is noted on the disk that it relied on, and looked for at every start. The note is copied and destroyed with the disk, so nothing else excuses a loss. |
| P2 | No name is used twice; streams commit without gap or repeat; no write commits before one that its origin held, unless that is of another site, which has sent the costly batch; all that any replica held at the mending commits. |
| P3, P4 | After every call, a replica's new commits are compared with one ledger, which works out each result for itself and has `lab/model` confirm it. So is every result given to a client. |
| P5 | Clients keep what they saw and wrote apart from their token, and look for it in every answer. |
| P6 | A refusal needs a full disk or an id that really was reused. Nobody waits for a flush that was not asked for. |
| P7 | Same commit, no tentative writes, reads served and a primary in reach, everywhere. |
| P8 | A calendar at every read of the state; all of them against the model at the end. |
| P9 | A listener at each replica must hear of every change to the tentative results that clients were given there. |
| last word | No amend or put undoes one that its client made later in the same session. |
| batches | No part of a batch leaves its replica before all of it is on disk, and none ends up half committed unless that disk is lost. |
| views | A tentative view is in stamp order, lacks nothing unless a replay is due, and equals a plain replay. Views of over 500 writes are sampled. |
| roster | All replicas have the same [roster](changing-voters.md) at each epoch, and no removed key returns to it. |
| protocol | No replica ever refuses a peer's message, unless [a thief](stolen-laptop.md#a-thief-in-the-simulation) is to blame. |

## Choices

- **A flush runs at its start and is reported at its end.** The store's `Flush` blocks, and the simulation has one goroutine. So the batch
  goes to a volume that keeps it unsynced for a drawn time, and a crash meanwhile keeps all of it or none. Torn sectors are below this
  level, and are left to the tests of `store`.
- **Connections send 8 KiB at a time.** Otherwise one large frame on a shared `thin` link would starve its neighbours' heartbeats, as TCP doesn't.
- **36 hours pass in one jump** of every clock, in the middle of a 14 s cut.
- **The checks see inside**, through `Replica.Inspect`. A client can't tell which writes a view claims to have, nor in what order.
- **A sweep uses processes, not goroutines.** All replicas in a process share the one zstd encoder in `wire`. 600 seeds on 12 cores took
  34 s in one process, and 13 s with an encoder for each core. That would cost every real replica memory, so the command forks instead.

40 seeds must each give the same hash, and the same trace of every message, when run again. That has found one use of map order
in the product, in `Unpark` (see [bugs](bugs/README.md)).

## Results

These two sweeps had 18 kinds of fault. The six that change the voters have [a sweep of their own](changing-voters.md#how-it-is-checked).

At d59d442, seeds 1 to 50,004 took 149 minutes of processor time (15 minutes on 12 busy cores): 1.4 million faults, 54,183 crashes
of a batch in mid-sync, 67 million commits and 8.3 million views replayed. None broke P1 to P8, and the slowest settled in 11.25 s.
The 600-replica run (seed 1; 60 s of all faults, 6,739 commits) passed, settled in 3 s, and took 41 s on one core.

**Seven seeds failed the check that a cut-off camp agrees**, against 12,278 that passed it: 4285, 22181, 34533, 35319, 45860, 49437 and 49620.
Each had lost histories among its faults, and ended with writes *parked* in the camp: a replica had kept its tail, and nobody in reach had the commits
before it. While anything was parked `Offer` sent nothing, so that replica's new writes, and all that it should relay, waited for the uplink.
Letting later writes pass would mend that, but then a client's amend could commit before its own parked booking at the same replica.
So parked writes now travel too, ahead of the rest, and whoever holds one offers nothing to a voter (`bayou/parked.go`, 3ff1320).
The check stayed as it was. Seed numbers hold only for that commit: any change to the protocol changes the runs.

At 806e0a8, seeds 1 to 50,001 all passed, in 174 minutes of processor time on three 8-core VMs: 76 million commits, 55,871 crashes in mid-sync,
8.5 million views replayed and 12,414 cut-off camps that agreed. The slowest settled in 10.5 s. The 600-replica run (seed 1, 6,949 commits)
passed and settled in 1 s.

At 69d00d0, with signatures, revocations and changes of voters, 50,000 new seeds from 9,000,001 all passed, in 30 minutes on 12 cores. The slowest settled in 11.25 s.
The 600-replica run passed too.

At 19a6b1d, 50,000 new seeds from 11,000,001 all passed: 1.2 million faults and 74 million commits. The slowest settled in 11 s. Eight runs of 600 replicas, from seed 13,000,001, passed too.
Of 8,000 seeds with a thief, [one failed](stolen-laptop.md#an-old-roster).

At ff3c4ff one of 5,000 new seeds failed: [parked writes had travelled ahead](bugs/README.md) of writes that they depended on. That rule is the fix described above, and three sweeps of 50,000 had passed with it since.
The fault needs a lost history, a neighbour that has the commits, and an offer to a voter between two messages. So a clean sweep of 50,000 says less than we had thought about anything that takes three accidents.
At ae0db0e, 25,000 new seeds from 25,000,001 all passed, and the slowest settled in 11.25 s. Of 3,000 with a thief one failed P7, for a reason that had nothing to do with him, and 1ab1759 mends it.

### The last sweep

At 889713a3, 5,040 new seeds ran, 45 for each of the 112 combinations of the flags. **Two failed,** as they do at 500f73c4.

- `--from 61059027 --owners --squatters --movers --holds --seasons` showed [sweep-6](bugs/a-retry-under-a-taken-client-was-covered.md), which is mended.
- `--from 61106027 --owners --restless --squatters --named --movers --holds` still fails, and the model is wrong there. An administrator cancels a pending book. The owner's last cancel commits next, and is rejected, and then its session's earlier one is applied.
  The product keeps the booking listed as `cancelled`, which is true, and the last word ended no change. The model takes the earlier cancel for the last word. We tried to teach it the order, but the log doesn't show a cancel's session. So we left it, and did not loosen it.

At 251f05bb, 9,900 more ran, 90 for each of 110 combinations. We stopped the other two combinations before their end. **Two failed,** as they do at 500f73c4, and both still do. The product has since gained one condition, for sweep-6.

- `--from 62061086 --owners --squatters --movers --thief --seasons` shows [sweep-7](bugs/a-second-copy-that-will-be-turned-away-looks-booked.md), which is open.
- In `--from 62087082 --owners --squatters --named --thief --holds --seasons` an owner's first write gets 409, which the check takes for a refusal. But a different write in that owner's own name had committed under the id, so 409 is right.
  It has no record of an answer, so we infer that the thief made it with the owner's token. We have not changed the check.

### The sweep at afa039e9

At afa039e9, 10,080 new seeds ran, 90 for each of the 112 combinations of the flags. **Three failed,** and all three pass now.

- `--from 52023069 --owners --thief --holds --seasons` showed [sweep-2](bugs/a-camp-kept-the-fence-of-a-forgotten-retry.md), which is mended.
- In `--from 52007022 --thief --holds --seasons` a rejected cancel committed after an amend that its session had made later. The model took the cancel for the last word, and so wanted another `was`.
  It now goes by the amend. A second reader found our first form of that too loose, and made it demand one `was`, unless a `seen` came between. It demands a listing in the same of 34,077 enumerated stories as before.
  In 1,733 of those it objected to the product, as it always had. Where we read them, it passed over an amend that commits after such a cancel. It now takes that amend for the last word. We did not count those stories again.
- In `--from 52062086 --owners --squatters --movers --thief --holds` an amend had a lower counter than its own pending book, and the model took it for the earlier word. We first had the product list it too.
  That could hide a change, as `booking.TestAnAmendWithALowerCounterThanItsPendingBookOutdatesAMark` shows, so we undid it, and the model now knows that the book is the first word.
  A second reader tightened a neighbouring case. That still left the model looser than before, which is mended [below](#the-model-against-its-older-self).

Smaller sweeps beside that one showed [xorder-6](bugs/an-urgent-write-waits-for-a-camp-that-is-gone.md) again, [sweep-3](bugs/a-voter-hangs-up-on-commits-that-it-asked-for.md) and [sweep-4](bugs/an-acknowledged-cancel-is-listed-once-more.md). [The list of bugs](bugs/README.md) says which are still open.

### The model against its older self

Stories about one booking were played through the product, the model of afa039e9 and the present one. A verdict is definite if it says that the booking must be listed, or must not be.
The first row has every story of a book and up to three more writes, from 18 sorts, with every order of counters, with a session and without. The others are drawn at random, and have four to six.

| stories | how many | definite at afa039e9, but not at ce64e25e | but not now | the model objects to the product: at afa039e9, at ce64e25e, now |
|-|-|-|-|-|
| one `CLIENT` | 761,112 | 19,181 | 0 | 26,357, 2,650, 75 |
| one `CLIENT`, with retries | 431,240 | 7,349 | 0 | 7,361, 467, 128 |
| two, with retries | 431,485 | 4,953 | 8 | 6,173, 733, 485 |

The model no longer gives up on an amend that commits after an edit with a higher counter. It demands that such an amend end no change, unless that edit was rejected as it was answered, and so told the owner nothing.
It also demands that another's edit be listed after a result that the owner may have waited for, and that no such edit be listed otherwise if it restores the slots. Before, it took either. That showed [model-1](bugs/an-edit-hides-a-result-that-was-waited-for.md).

In the first row 4,630 verdicts are reversed, and the old model objected to the product in each. In 3,564 it wanted a listing, though the owner had last been answered with what the booking holds.
In 1,066 it wanted silence after amends that commit against their counters. In 914 of those the owner believes something else than the booking holds. [A second reader](checking-the-checks.md#the-model-of-what-an-owner-knows) found the other 152 right too.

The eight of the last row mix two `CLIENT`s with a retry or a late cancel, and that reader has made five of them definite. Of the 75 objections, 15 were model-1, which is mended. The other 60 are old false alarms, in which a rejected cancel commits after later edits and the owner is not misled.
Some objections in the longer stories are new, where the model used to demand nothing: 15 in the second row and 162 in the third, beside those like model-1. Those that we read are false alarms. A rare seed could raise one. Seed 5 with `--owners` did so for our first form of this, where a retry under a second `CLIENT` was followed by an amend. The model now demands that amend's slots as `was`, and 590 new seeds with `--owners` passed.

### Earlier sweeps

At 7c9662d, 5,040 new seeds ran over the 112 combinations of the flags, and three failed. They showed [wave-5](bugs/a-pending-retry-of-a-cancel-was-not-recorded.md) and [wave-6](bugs/a-camp-gave-a-change-another-cause.md), which are mended, and [xorder-6](bugs/an-urgent-write-waits-for-a-camp-that-is-gone.md), which is open.

Then 10,080 more ran, 90 for each combination: 4,860 at f8d013d, and 5,220 at 8bd5fff, which undid one condition. **Two failed.** The mend of disk-22 has changed the runs of both, so use ebdf4a1f to see them.

- `--from 45110050 --owners --restless --squatters --named --movers --thief --seasons` is xorder-6 again.
- `--from 45030046 --owners --movers --thief --seasons` has a camp list a change as `archived`, where a voter describes it. The check was wrong, as follows.

### A retry beside a forgotten word

In that seed a live book and a rejected amend of it committed before an archive, and the base left the amend out. A retry of the amend then committed, and so was the owner's last word. A retry of the book waited at the camp.
A voter lets that retry renew the change only if the amend had first come ahead of the book.

**The camp can't know that.** `booking.TestACampCannotKnowWhatARetryMeansBesideAForgottenWord` plays both orders. The rows of the base and the result after it are the same bytes in both, but a voter calls the change committed in one and tentative in the other.
So `archived` is the only list that is right in both. [The guide](../spec/changes.md#after-an-archive) already said that it is enough if a retry waits beside a forgotten edit. The check allowed that kind only for a waiting write that itself names a forgotten one.

**The check now allows one more case** (`mayLackOrder`). The waiting write must be a book whose id had committed by the camp's base. Its author's last word on that booking, by the whole log, must also be from before the base, and be no live booking.
That word must have been neither the booking's version nor the last word at the archive, since a base keeps those. Only that author's change of that booking is excused, and its slots are still checked. None of this asks what the camp or its base has.

Five bugs that make a camp say `archived` needlessly were planted, and ran under the old check and the new with `--from 48100000 --seeds 30 --owners --seasons`. Both failed the same seeds at the same moments.

| planted | failing seeds, under either check |
|-|-|
| doubt a retry though the last word is not forgotten | 2 |
| doubt every retry of a write from after the base that has a notice | 15 |
| doubt a retry of a write from before the base that has no notice | 1 |
| a base leaves out the last word that a notice names | 1 |
| doubt any write beside a forgotten last word, and not only a retry | **survived** both |

After the mend of disk-22, 400 new seeds ran over ten combinations. One failed, and showed [sweep-1](bugs/a-camp-listed-a-change-for-another-crew.md), which is mended. After that mend 200 more ran, and passed.

Seed 49000254, with `--thief --owners --seasons`, was once stopped after 8 minutes in `checkFinalRows`. We could not make that happen again. Run alone at 70d766d6, it passes in 70 s, makes 30,633 commits, settles in 9.25 s and never reaches that check.

## Can it fail?

Twelve bugs were planted, one at a time, with 300 seeds each. [A later round](planted-bugs.md) put fifteen to every kind of test.

| planted | failing seeds, by check |
|-|-|
| acknowledge before the sync | P1 59 |
| forget a tentative write before its commit is durable | P1 1 |
| publish a CSN before the majority holds it | P3 61, P5 2 |
| skip voter recovery | protocol 15, P3 1 |
| answer Raft before the sync | P3 1, P7 1 |
| ignore the session's commit | P5 198 |
| ignore the session's writes | P5 256 |
| skip the duplicate check | P2 174, panic 83, others 5 |
| skip a rollback | at first only camp 6; now view 128, camp 3 |
| rebase on the old committed vector | P2 3 |
| don't advance the clock on a peer's write | P2 168 |
| offer writes ahead of parked ones | **survived**; now P2 2 |

The survivor showed that parked writes were not counted among those an origin holds. The skipped rollback showed that a view could leave
writes out unnoticed. Both checks were added.

## Where a check was wrong

- The replay of a view said `conflict` where the replica said `duplicate`. The replica had been sent that range without prints, as designed.
  The replay now uses the prints that the replica has, and a new check demands that voters have them all.
  Review found that too lax: the replay took the prints from the replica's state, but only those in its history were checked, so a state with a
  wrong or missing print would have excused itself. Now the state's prints must be the history's, and the replay works out its own.
- Camps whose every replica had lost its history, but kept its tail, never agreed. Their writes were parked behind the lost commits, and
  `Offer` held all later ones back, so as to keep the order. Such a camp serves no reads, so it showed nobody two winners; but until the
  link returned, each new write stayed on one disk. The check left this case out for a while (136 of the 50,004). That was wrong: it was the
  same bug as the seven seeds above, and the exemption went when that was fixed.

## Not simulated

`node`, `peer`, the API and Pebble themselves; failed syncs and flipped bits, beyond their effect of a lost history; servers that lie, or two laptops at once;
real signatures, for which hashes stand in; processor time; more than a minority of voters losing data at once (see [voter recovery](voter-recovery.md)).
