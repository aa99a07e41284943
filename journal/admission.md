# Voters keep the primary's queue short, and only costly writes take turns

The admission and the turnstile have since given way to [one scheduler](one-scheduler.md). The turns of costly writes stay.

**Decision.** Each voter takes in only as much of its camps' backlogs and its clients' batches as it has seen commit in the last 150 ms, and 1,024 writes more. The rest waits at the senders,
who are served in order, but for [those that somebody waits for](who-waits-in-a-mass-return.md#whose-turn-it-is). The primary commits ordinary writes as they come. Proposals travel as columns [while a link is the limit](rows-between-voters.md).

**Figure.** Offered 150,000 writes a second, three voters on a crowded machine committed 78,200, answered every batch within 40 s and peaked at 791 MB. A run with less processor time committed 47,900; [see below](#overload). At 172bb3d7 that was 648, and 3.9 GB.
In simulated time, twenty backlogs of 20,000 commit 5.6 s after the links return, and an office's write takes at most 0.45 s meanwhile. It was 9.8 and 1.95 s.
Among 47 real replicas, at a load of 57 and with the primary killed, they settle in 17.8 s. Other camps then wait 2.3 s at p99, and **offices 2.4 s, which misses their 0.5**. Those are single runs.

**We would undo** the columns if offices had uplinks of a gigabit, and the 150 ms if offices were so far apart that a commit took longer than that.

## The problem

Twenty camps returned with 400,000 writes, and the voters took 55 s over them. We ran that with 47 replicas on a machine with a load near 100. It took 140 s, and an office waited 41 s at the median.
The primary used 0.74 cores, and its draft a tenth of one. So no stage was short of processor time. We found five causes.

1. **Turns.** By the profile, 10 of the draft's 14 s went on writes that had been put off. After 0.2 s of work every site had used its share, the offices too. With 40,000 writes waiting, many a write
   depends on some other site's. A turn ended at the first such write, each turn was a block of its own, and only eight blocks were in flight.
   We took that to leave a few writes for each round trip, but did not count the blocks of that run. A simulation of it, without the other sites' live writes, had 350 to a block.
2. **Nothing bounded the queue in time.** Each camp could always have one message of 2,048 in it, and clients any number of batches.
3. **Eight blocks in flight** are too few even when they are full. A block ends with its segment, so it has about 360 commits.
4. **The primary's uplink.** A commit with its body took 73 bytes to each voter. With three voters elsewhere, 100 Mbit/s carry 57,000 a second, if no camp downloads.
5. **The lock, once a voter had fallen behind.** Every write woke every waiting read, which was 15% of a voter's time. A commit or a heartbeat then queued behind all those calls, and one
   primary lost its post that way. Another voter's view stayed on one commit for 20 s, since its own commits came faster than they went on top.

## What each change gains

This is `TestAnOfficeWaitsBehindNoBacklogWhenManyCampsReturn`: five voters, and ten camps with 16,000 writes each. Links have their real rates, but work takes no time. The first 1.7 s go on dialling.
Each row is one seed, at 642fb92b with one change taken back.

| | all committed, s | an office's worst wait, ms |
|-|-|-|
| as it is | 2.85 | 150 |
| no limit on the queue | 2.75 | 340 |
| 8 blocks in flight, not 32 | 4.17 | 530 |
| proposals always as rows | 4.47 | 470 |
| ordinary writes count toward a site's share | 2.85 | 150 |

The last row shows nothing, since a primary whose work takes no time keeps catching up. `TestOrdinaryBacklogsAreNeverPutOff` and `TestSitesThatWaitForEachOtherShareABlock` hold those two rules instead.
Nor can a simulation show the changes to the lock, and we have no figure for each of them by itself:

- A step that only looked no longer works out every link's terms. That was 4 to 8% of a voter's time.
- A crowd of waiting calls tries again at most 10,000 times a second in all.
- At a voter, one client's call at a time asks for the lock. A camp's replica doesn't do that, or each call would wait for a block of a flood.
- A voter's view that has more receipts due than writes to replay shows the head.

## The form of a proposal

These are bytes and processor time for each of 60,000 recorded commits, in the draft's own blocks, on a crowded machine.

| | usual, bytes | µs to code | bad day, bytes | µs |
|-|-|-|-|-|
| rows, with results and bodies compressed apart | 73 | 2.8 | 137 | 3.4 |
| compressed together | 60 | 1.1 | 109 | 1.9 |
| the same at zstd's default level | 58 | 3.4 | 106 | 5.9 |
| columns with a model for each link | 17 | 7.4 for each link | 46 | 11.8 |
| columns that stand alone | 28 | 13.9 | 64 | 18.5 |
| **those, with results coded against their requests, and read back** | **21** | 23 | **46** | 31 |

A model for each link could not be an entry of the Raft log. Two fifths of the last row went on reviewing a new model's tables. Fewer reviews took it from 21 µs to 14 side by side, for 1.4% more bytes.
A voter that follows pays 7 µs. That is dear, so it is done on four lanes, and only while more than 128 KiB are in flight.
The primary reads its own columns back, since an entry that nobody can apply would stop every voter for good.

## Only weighed

- **A fair queue of messages.** A camp that stays sends 25 writes to a message, and would get one message in for each round of backlogs. So a sender with under 1,000 writes in the queue passes the line.
- **A fixed limit.** 8,192 writes at each of five voters are 0.4 s at the best rate, and seconds on a starved machine.
- **Holding batches back only once they are decoded.** A million waiting requests would take about a gigabyte. So only 16 large batches are read at a time (`node/turnstile.go`).

## Wrong guesses, and what is open

- We took a pause of 8 s in the benchmark's set-up for a fault of the queue. It is there without these changes, and fits the primary waiting out the links that outvote its clock, which the benchmark has just set.
- We thought that the turns and the queue were all. With only the first three causes mended, and part of the fifth (86044ee1), twenty camps among 113 replicas on a quiet machine still took 81 s with the primary killed,
  and offices waited 33 s at p99. The voters used 1.2 cores each, which points at the lock. [It was the lock](the-commit-path.md).
- In the run with 47 replicas, commits went on at about 30,000 a second before and after the kill. The voters' locks were held 50 to 80% of the time, half of that for clients.
  Finished blocks often waited, either behind one that was still being coded, or because small blocks filled the 32 places.

## Overload

Clients sent batches of 2,500 for 30 s, at 150,000 writes a second, and gave each 60 s. Each voter then has up to a million writes waiting at its senders.

One voter's view stayed on its first commit throughout, and its memory rose to 4.9 GB. A slice of its rebase replayed at most 15 ms, and between two slices a batch added more than that. We had once mended this by larger slices, which only moved the limit.
Large batches now wait while a voter that is in touch rebases, so the rebase always ends.

| | commits a second | batches, of 1,800, that outwaited their client | the view's worst lag, commits | peak, MB |
|-|-|-|-|-|
| before, on 8 crowded cores | 51,100 | 71 | 1,570,000 | 4,891 |
| after, on the same | 42,600 | 646 | 39,000 | 701 |
| after, on 16 crowded cores | 47,900 | 164 | 27,000 | 814 |
| the same, ten minutes later, at 1ad57808 | 78,200 | 0 | 53,000 | 791 |

The rate follows the processor time that the lock gets, which other work on that machine decided. So these runs don't say what the waiting costs; in a profile, replay was a fifth of the lock.
Below about 52,000 a second a million writes can't be taken in a minute, and some clients give up. None is refused, and in every run a camp's own writes were final within 2.1 s.

### Why that case passed only now and then

We later measured how long the voters' threads waited for a core, at a load of about 100. These are runs of 14 s, of which we timed the last 10.

| commits a second | as one program among many | with priority over the others |
|-|-|-|
| waiting for a core, for each second of running | 3.3 to 4.1 s | 1.2 to 1.6 s |
| **as built** | 33,900, 35,100, 40,000 | 62,200, 64,500 |
| batches wait for a rebase only if the view lags by 16,384 own writes | 38,500, 39,000 | 64,800, 66,400 |
| a rebase rests for seven times its real length, up to 1 s | 34,100, 34,500 | 57,900 |

The whole case failed without priority, at 33,300 a second and with 672 batches that outwaited their clients. With priority it passed at 61,300, and the slowest batch took 52 s of its 60. Neither run lost a write or passed 800 MB.

We had guessed that rebases were to blame, since a starved voter keeps batches out for one about half of the time. But letting them in gained only 3% with priority, so we kept the simpler rule.
The voters' locks then took 5.3 to 5.8 processor seconds in 10, besides their waits for a core. Over half of that is [the tentative answers](the-ceiling.md#the-lock), and replay a fifth.
