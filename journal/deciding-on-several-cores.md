# Deciding on several cores

**Decision.** In a flood, *lanes* on other cores guess at the results of the primary's next writes, all against the same tables. The draft then takes the writes in order. It applies a guess unless an earlier write has changed something that the lane read, and otherwise decides the write itself (`bayou/lanes.go`, `state/round.go`, `state/lane.go`).
So the order and every result are those of deciding one by one, and the rules are written once.

This entry has the first version, with rounds of 256 and lanes that spun. [Rounds of a whole batch](rounds-of-a-whole-batch.md) have replaced those.

**Figure.** With four lanes, which is what a voter of 8 cores used, a write takes the draft 6.9 µs in place of 10.6 on the usual mix, and 7.7 in place of 14.2 on a bad day. That is 1.5 and 1.85 times the rate, for 1.7 and 1.35 times the processor. **We had aimed at 2.5 to 3, and needed 1.8.** [The end](#what-stands-in-the-way) says why it is less.
With 58 real camps the draft's goroutine went from about 25 µs a commit to 15.5. That is one run of fae6cd83, which had six lanes and cheaper applying too. Those settings have been timed neither there nor on a machine that had nothing else to do.

**We would undo it** if a voter's cores were scarcer than its draft. A machine with fewer than six gets no lanes, and nor does a batch of fewer than 128 writes.

## The problem

When all 58 camps returned, each replica with a processor of its own, the voters committed 30,000 writes a second while the downlinks stood two thirds idle. The draft's goroutine was 93% busy, at 25 µs a write. To settle in 30 s takes about 60,000 a second, and so under 14 µs.

We first feared that the rules had become dearer since 027dbb4e, since they now record places and lost parts. They had not: a later run on such machines again gave 25 µs.
The profile is flat. On a recorded return, the rules take 55%, applying 24%, and decoding with prefetching 15%. On a bad day, searches waiting for calendars are 17% of the whole.

## How it works

1. **Chains.** The writes about one booking make a chain, and one lane takes it whole. On the usual mix 17% of a round's writes follow another in their chain, and on a bad day 3%. The lane supposes that the earlier guesses will hold, and applies them to itself.
2. **A lane is an overlay** that is not tentative. An overlay already notes what it reads, for [precedents](precedents.md), and the tables already note what they change. So there is no second way to note reads, and the same `Drift` compares the two. It only had to learn that a chain has seen its own changes.
3. **Lanes change nothing that they share.** While they work, adding a name or settling a deferred order panics. The lane drops the panic, and the draft decides that write.
4. **Applying stays serial,** since the few writes that are decided again need the exact state. It does get the follower's prefetching, because all the results are known ahead.

A position in a stream needs no check: whatever their results, the round's earlier writes will have passed.

## Why the results can be trusted

- An effect that `Touches.effect` doesn't know counts as a change to everything. So a new kind of row is safe until somebody makes it fast.
- The danger is a new *reader* of rows that usual writes change. `TestWhateverALaneReadsIsAsTheSerialDraftReadsIt` finds the methods of `state.Reader` by reflection, calls them with random arguments between real writes, and puts the answers into results. Those must be the same with lanes and without. A new method is covered without a change to the test.
- The simulation runs one lane on every batch, decides each guess again, and panics if the two differ.
- `BenchmarkDecide` compares a hash of all results, and the state's sum, on returns of 200,000 to 500,000 writes.

We took out 32 notes and checks in turn, and the tests of lanes caught 21. Three of the others are on paths that no lane takes. The remaining eight are mostly covered by a second note, as when a booking's notices are read together with its record. So the tests are evidence, and no proof.
Their first version caught fewer, since it had no retries, too few arguments that meant anything, and no search that went by what an earlier one had found taken.

The test by reflection also found a real race: an overlay adds to the lists' index, if the tables have one. A draft's never had, but a round now drops it all the same.

## Options

Prototypes on 027dbb4e came first. These are times the serial rate on recorded returns, on a busy machine, with all 8 cores for the draft.

| | usual | bad day | processor | |
|-|-|-|-|-|
| Rounds, 8 lanes that sleep | 1.8 | 1.8 | 1.5× | Built. The figure includes 1.3 from cheaper cancels, which the serial draft now has too. |
| Rounds, 8 lanes that spin throughout | 2.1 | 2.0 | 3.4× | A voter has other work for those cores. |
| A private part of the state for each of 6 lanes | 2.5 | 2.3 | 3× | It needs 8 free cores, six forks of the state and 1,000 lines. |
| Rounds without chains | | | | 22% are decided again, and a write takes 11.9 µs in place of 7.3. |
| Interleaving the sites, so that chains are rare | | | | It gains 1 to 10%, and changes the order. |

**Overlapping one round's applying with the next round's guessing** was only weighed. Lanes can't read tables that are changing, so they need a second copy, and that copy must itself apply every commit while nobody reads it. If applying takes A and the rules D, a write then still takes A + D/lanes. It hides only the checks and the writes that are decided again, and costs one more applying.
A whole copy for each lane has the same bound. A fork for each block took the rules from 11.3 µs to 16.6 in an earlier trial. Only applying by shard lowers A.

**The size of a round.** With 128 writes 4.5% were decided again, with 256 5.7%, with 512 7.5% and with 1,024 10.2%. Such a write costs about twice the usual, since nothing has been fetched for it.

**Why guesses fail,** in 200,000 writes of each mix, before lanes took retries:

| percent of writes | usual | bad day |
|-|-|-|
| The first put of a unit in this draft, whose order had been deferred. That happens once for each unit. | 1.6 | 1.2 |
| A unit that the write read has moved in this round. | 1.4 | 0.3 |
| A retry, or another write that reads the log. Lanes now decide those. | 1.0 | 1.0 |
| An earlier write of the chain has failed, or needs a name that is new. | 0.9 | 0.2 |
| A slot has been taken or freed. | 0.3 | 1.4 |
| A unit may have become free within a search's reach. | 0.2 | 0.4 |

## Waking the lanes

A round's guessing lasts under a millisecond, and on a virtual machine to wake a thread takes a good part of that. Go also wakes its threads one after another.

- **Waiting with `runtime.Gosched` was our worst guess** (a882bbc3). We thought that a lane which yields costs nothing that others want. It took 11 µs a commit in the scheduler, nearly as much as the rules, and 6.4 of a real primary's 80 processor-seconds. On a quiet machine it gave only 1.35 times with six lanes, and 1.75 with eight.
- **Not waiting at all** (91f35393) costs the least. In `bench voters` on a busy machine it took the draft's goroutine from 11.2–11.8 µs to 9.9–10.8, and the rate did not change.
- **Waking them a few writes ahead, to spin** for a short time, is what we chose. It began with 96 writes and 0.5 ms (01842e1f), which was needlessly dear.

These are `BenchmarkDecide` on 200,000 writes of recorded returns of 24 camps, with 8 cores of a machine that was nearly idle. The variants took turns. Each cell has three runs in µs a write, and then their mean processor time.

| lanes | round | woken ahead | usual | bad day |
|-|-|-|-|-|
| none | | | 12.8, 8.7, 10.4 (10.8) | 14.3, 15.4, 13.1 (14.5) |
| **4** | **256** | **40 writes, 0.3 ms** | 7.2, 6.2, 7.4 (18.0) | 8.9, 7.7, 6.4 (19.6) |
| 6 | 256 | not at all | 9.5, 7.4, 6.8 (19.3) | 8.1, 9.9, 6.0 (20.3) |
| 6 | 256 | 40 writes, 0.3 ms | 7.5, 6.9, 6.0 (20.8) | 7.1, 8.2, 5.7 (21.7) |
| 6 | 256 | 96 writes, 0.5 ms | 7.4, 7.1, 6.5 (25.3) | 7.4, 7.3, 5.9 (25.2) |
| 6 | 512 | 40 writes, 0.3 ms | 5.8, 6.2, 6.5 (18.6) | 8.1, 7.3, 6.3 (20.9) |

Six lanes are little faster than four, and a real primary has other work for half its cores. Rounds of 512 did well here. We kept 256, because many more guesses fail in a real return than in these recordings.

A machine that is oversubscribed can't time any of this. A woken thread there waited 0.3 to 1 ms for a core, and lanes gave anything from 1.0 to 1.7 times. With six lanes woken 96 writes ahead, `bench voters` on a bad day went from 53,200 and 49,000 commits a second to 53,500 and 51,600 there, and the primary's processor time from 85 µs a commit to 98.

## Serial work that went

| | gain |
|-|-|
| Lanes decide retries, and read the log themselves. | 4.8% decided again became 4.0%. Reads from disk leave the serial step too, which the benchmark doesn't have. |
| A request's words are copied once for a write, and not once for each line. The ids of an order's nodes share their memory. | Where sessions have many lines, the serial draft went from 21.5 µs to 18.8, and from 4,600 bytes a write to 1,500. One run. |
| Only counted ids, and those that a chain supposes, get their keys before a round. | Beginning a round went from 1.06 µs a write to 0.80 on a bad day, and hardly changed on the usual mix. |
| The draft puts shelving off in a flood, as the log does. | Reading the shelf was 4% of a real draft's profile. Not timed by itself. |
| Tiles of taken slots that no search uses are dropped. | Keeping them true was 2.6% of a real draft's profile, and each lane would pay that again. Our recordings are too empty to show it. |

One more was wrong. We let an overlay skip its own calendars while its list of used ones was empty. A snapshot copies the calendars without that list, and a test of lists caught it.

## What stands in the way

With one lane, which has no waking and no sharing, a write on a busy machine took 17.0 µs against the serial 14.0. Of those, 10.6 were guessing and 0.7 numbering the results, which other cores can share. **5.7 were serial:** about 3 for applying, 1.4 for deciding again, 0.5 for beginning the round and 0.4 for the checks.
So no number of lanes gives more than 2.5 times. What would lift that:

- **Applying by shard.** Four separate tables applied 2.3 to 3.7 times as fast as one, which is only an upper bound, since they shared no calendar.
- **Fewer guesses that fail when the fleet is fuller.** With the real 58 camps, the draft's own goroutine ran the rules for 2.5 s beside 11.2 s in lanes, much more than on our recordings. Searches were 1.0 s of that. The check could look whether a unit that was freed or moved is of the right kind, and is really free for the window.
- **An effect that is not told apart,** such as a service window or a hold, wastes the rest of its round. If most guesses fail, the next 1,024 writes are decided without lanes.
