# A lone replica is a laptop that is its own site

**Decision.** A truck's replica has no role or flag of its own. It is a laptop whose certified name is also its site's (`wire.IsLone`). Voters keep such replicas apart from the rest of their census, and tell each other of a few at a time.
They list them for a force only after two seconds without a primary, and one word, `all:lone`, gives up those that are off. [The user's page](../docs/trucks.md) has the behaviour.

**Figure.** 200 real ones ran four times under some 500 to 600 faults with no wrong answer. With 15,000 on a voter's list, its status takes 2 ms and 0.9 KB.

**We would undo it** if trucks had to give covers under a hold that sleeps while they are linked, or to relay for each other. Both take a server's trust.

## The problem

Agencies give each truck a dish, so all 600 replicas could be alone. The only way to enrol one was as a camp's server without laptops. The first 64 would then have become arbiters, and kept their seats for 72 hours after they were switched off. Two offices need the consent of more than half, so a fleet that is parked at night would have stopped every failover.

## What a lone replica is

| | for | against |
|-|-|-|
| A camp's server with a mark in its certificate or its Hello | Holds work as in a camp, and it can issue tokens. | Every truck is a deputy, may enrol laptops and tells the voters the time, though it is as easy to steal as a laptop. It is in every replica's directory. A voter of 0.3.1 would seat it. Some 35 places ask whether a peer is a camp's server, and each would need a second look. |
| A fourth role | It says what it is. | Release 0.3.1 refuses the certificate, and so every write that such a replica has signed, also at camps that are upgraded years later. |
| **A laptop at a site of its own name** | All of the above is already right for a laptop. One that finds no server is its own hub, and dials two voters. | A hold for it is always in force. Its crews' tokens come from an office. |

Only the last was built, since the others fail on paper. Only the authority can give a name without `@`, so no stolen server can make one up, and `invite` never gave a laptop such a name before.

## The census

The list of replicas was saved whole whenever a new name appeared, and sent whole to every voter every 10 s. Lone replicas now have a note each. A tick looks at the links whose turn has come in a round of 5 s, and at the entries whose turn has come in one of 5 minutes, and tells the other voters of those. A voter that links is told of all.

One voter, with 15,000 silent lone replicas put into its notes, on a busy machine; three requests each:

| | ms | bytes |
|-|-|-|
| `/v1/status` | 2.2 to 2.7 | 906 |
| `/metrics`, with 375 that have problems and series for 200 of them | 13 to 34 | 146,000 |
| `/v1/replicas?lone_limit=100`, which the page asks for | 12 to 23 | 26,500 |
| `/v1/replicas` | 21 to 40 | 2.7 million |
| `emberline status`, `replicas` and `replicas --all` | 58, 74 and 461 | |

Of that, the replica's lock is held for 0.8 ms by a status and 3.2 ms by the list (`BenchmarkLoneCensus`, with 16,384). None of them was linked, and a status also walks the links.
Inviting 1,000 more took 0.7 s, with 64 files synced at a time. They joined in 22 s, six at a time, since each join counts the whole list against the limit.

## Forcing an election

A voter without a primary tells the others of every site that it knows, 20 times a second. With 16,384 that would have been over 6 MB a second to each, in the middle of every failover. So lone replicas have a list of their own. It starts after 2 s without a primary or at a force, and is repeated every 0.25 s plus 0.1 ms for each entry. A force waits for a list that each voter has made since it took that force up.

Nobody can type 400 names, and with flapping links the list changes between the refusal and the next command. A pattern would have had the second fault too. So `all:lone` stands for whichever must be named when the election is held.

**Our first idea was to remember the word,** and from then on to heed a truck's later commits only if its log agrees beyond the force. That forgets less than it should in one case: voters that are put back to a snapshot from just after the force would ignore the trucks that had *not* been given up.
So each voter spells the word out at the election, from the lists that it has. The rules of [standing](../model/README.md) then see names as before, and the model needs no change. With 15,000 the force took 0.9 s, and the voter's record grew to 226 KB.

When all voters start at once, they wait until every camp has spoken, for at most 5 s. Some trucks are always off, so with trucks they wait the whole 5 s. That timer only delays a campaign, and lets nobody vote. A voter that has had a primary since its start doesn't wait.

## The rigs

`emberlab bench trucks` is `surge` and then `settle` on one cluster. These ran on 12 cores, which the voters, the trucks, the links and the load shared, at 3,000 writes a second on `leo`. Each is one run, with every answer right.

| trucks | p99 to a final result at a truck | all have finals again after the kill | writes in the dark | own results | settled |
|-|-|-|-|-|-|
| 60 | 451 ms | 1.0 s | 100,000 | lost to a fault of the report | the same |
| 40 | 440 ms | 1.4 s | 200,000 | 31.5 s | 34.6 s |

**The return measures the machine.** The 40 trucks took 317 processor-seconds and the voters 89, which is all that 12 cores have in 34 s. The offices' links needed 2.9 s. A truck takes 0.09 cores at this rate, and 23 µs for each commit of the return, its own clients included.
So one machine can't say what 1,000 real trucks do. **That question needs some 500 cores:** do the voters keep a p99 of 1 s at the trucks, give all finals again within 5 s of a kill, and give each its own results within 30 s of a return?

**A truck that was off** for 2.4 million commits, with 500 writes waiting, had its own results 0.8 s after its link returned, and everything after 7.1 s; the model judged nothing in that run. Those are three and a half days of a busy season. A whole week did not finish its set-up in the time that we had.

**Idle, a truck's link carries what a camp's does,** which is more than we thought: 170 to 188 bytes a second, or 15 MB a day, where a camp had 178 to 187 beside it and 167 under 0.3.1. The 9 MB that we had taken from [an early trial](quic.md) is not what any of those builds do on the emulated link. Five sixths are packets' headers and acknowledgements, so only fewer heartbeats would help.

`emberlab torture --trucks 200 --link leo --rate 300 --duration 100s --fenced` ran with three seeds, on a machine whose load was 100 to 270:

| | faults | writes acknowledged | violations, and losses excused | time without commits beside a sound majority |
|-|-|-|-|-|
| Seed 1: 3 voters, no camp | 634 | 39,840 | 0, 0 | 26% |
| Seed 2: 5 voters, 2 camps | 486 | 40,193 | 0, 0 | 22% |
| Seed 3: 3 voters, no camp | 530 | 48,108 | **4**, 27 | 23% |
| The same with the mended recorder | 612 | 39,652 | 0, 12 | 20% |

**The four violations were the recorder's.** Four trucks seemed to take 1.8 s to acknowledge a write that a later one had passed. But for 1.6 s the record has no event at all, of any of the 203 replicas, while the clients went on sending 301 requests, until each waited for one. The recorder compressed and wrote its file under the lock under which it dates each answer.
It now only buffers there. That dates answers earlier, which makes the judge no more lenient about their order. It may also explain [earlier runs](fault-runs.md) that failed on that promise alone.

[Camps alone](vacant-sites.md) had 30% in the last column. `emberlab sim --trucks` passed 40 seeds with `--rebuild`, which had 42 forced elections, and 40 with `--mixed`.

## What went wrong

- Our first 60 seeds of `sim --trucks` had no trucks: the sweep didn't pass the flag on to its workers. We noticed holds in the tally, which the flag rules out. The real ones then found one fault of the simulation, which cut off a site that its only truck had left.
- The refusal that names 15,000 trucks was longer than the Go client would read, so it printed "not a problem document". No test had that many, and the timing run found it.
- The smoke test of `bench trucks` failed once, after 16 s, and we had cut its output off. It then passed 23 times, once with the race detector, so the cause is unknown. It may have been in the build that it begins with.
  Later it failed twice in 41 runs on a crowded machine, with "no voter says that it is the primary". The benchmark asked that once, and a handover leaves the post empty for a tenth of a second. In 15 of 48 short runs a primary handed over for being slow, within about 2 s of the start of the timed load, since the pace that voters measured while the history was loaded counts for 5 s. The benchmarks now wait for a primary, and the test then passed 40 times in 40. We take the first failure for the same.

## What is left

- While there is no primary, each report still looks once at every link, for the highest commit on offer.
- A truck that the voters of a restored backup never met is on no list.
