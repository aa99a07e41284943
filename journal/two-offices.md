# Camp servers break the tie between two offices

**Decision.** Where the voters stand in two sites, a quorum is a majority with both offices in it. A whole office with most camp servers is a quorum too, but only to elect a leader and to decide a roster in which the other voters are *absent*.
A camp server takes part as a Raft voter without a log, an *arbiter*, and keeps its state only in memory. [The user's page](../docs/offices.md) has the behaviour, and [the model](../model/README.md#with-two-offices) the rule.

**Figure.** Over satellite links of 600 ms, commits stop for 2.3 to 3.3 s when the smaller office is lost, and for 3.8 to 4.5 s when the larger is. On real processes under load, on a busy machine, it was up to 5.8 s. A final result takes no longer than with three sites.

**We would undo it** if the agency had a third site. We would give the arbiters a disk if camps commonly restarted while they were dark.

## The problem

A majority of five voters in two offices lies in one of them. When that office was evacuated, commits stopped until it returned. When the other was lost, [one restart stopped them too](bugs/a-restart-beside-a-dead-voter-stops-commits.md).
The mend had to keep every history safe that was safe before. That includes a voter whose whole machine is put back to a snapshot, any number of wiped camp servers, and one that is stolen.

## The two designs

We modelled both before writing code, in one file, since the rival is the chosen design with a single arbiter.

| | one stolen server | a camp's old or empty disk | an office is lost while a tenth of the camps is dark |
|-|-|-|-|
| A witness at one camp | **forks,** after 990 states | safe, in 303,803 states | commits stop one time in ten |
| Quorums of camps that overlap in two | safe, in up to 47 million states | safe | they go on |

The witness is unsafe, so it was not built or timed. It would take the same round trips.

## Why the arbiters are Raft voters

Our first sketch was Vertical Paxos to the letter: the remaining voters freeze the old roster, and the camps agree on the next in a register of their own. It failed on paper three times.

- Camps that go dark halfway leave the voters frozen, though the offices may reach each other again. Thawing safely needs a second agreement.
- Where both offices reach the camps, they split the votes. Ballots mend that, but then the proposer reads values from the camps, and a stolen one can invent them.
- The new roster must name a log position that its voters have to reach. If the one voter that holds it is wiped just then, nobody ever does.

With the arbiters in Raft's own terms, an attempt that is left halfway is only an uncommitted entry. An arbiter says nothing but yes or no, so a thief can only say yes to both sides, which the overlap absorbs.
The few numbers that voters do take from camps (a term, an epoch, a commit) count only if two camps say them.

## Why the library no longer counts

`go.etcd.io/raft` knows majorities, and joint pairs of them. A majority of each office would stop commits when one voter of the smaller office died. Holding acknowledgements back can make a quorum larger, but not smaller.
So to the library every other member is now a learner, and the only other voter is a made-up *teller*, which answers when a quorum has. The handover, which the library refuses for a learner, took 12 lines.
A commit now always waits for the primary's own disk. The primary could not apply it before that anyway.

## What Spin found

The first three searches of the whole rule each found a fork.

1. **The arbiters stood in for a voter of the new roster.** With three sites, a leader decided "I and C" with the camps' help while C held nothing. The leader then lost its disk, and the only other copy was at a voter that was now absent. The new roster's own voters must hold it.
2. **An absent voter led.** It had begun to campaign before it became absent. A poll leaves absent voters out, and so missed the vote that it held, and one term got two leaders. Now nobody heeds an absent voter, and one that may be absent asks no camps.
3. **Our assumption was too generous.** We thought that an office had stopped being alone once the next roster was decided. If its only voter is put back before anybody else has kept that roster, it believes itself alone again. That stays a limit, and lasts one round trip longer than we thought.

Two more came from argument, and the model confirms both. A poll must not leave out an absent voter that some answer's log is bringing back. And the camps must commit nothing themselves, or an absent voter could hold the only other copy.

## Wrong guesses

- **That marking a silent voter absent would end commit-3 by itself.** It does, until that voter returns and another leaves. Then a voter that is put back to a snapshot polls only the one that has left. So the poll asks the camps in place of the absent, and nobody is marked absent while the camps are dark.
- **That absent voters could campaign,** which would have let every answer count toward the floor. Each patch for the votes that a poll then misses needed another.
- **That a restored office needs no rule of its own.** If the old machines run on and reach the camps, they fail over, while their successors and the other office make a quorum without any camp. So a machine that is new to its key elects nobody until it has followed a primary.
  A wipe at the same address doesn't count as new, or an emptied office would stop commits whenever the camps are dark.
- **That an absent voter needn't gather or leap.** In seed 24 of the first `emberlab sim --offices`, one was wiped while the roster that brought it back was undecided. The others needed its vote, and it abstained for good.
- **That a candidate may wait for the camps whenever its office has voted for it.** Two from different offices then waited the same 6 s, and collided again for ever (seed 300964). A candidate that hears a rival no longer waits, and the wait ends at a random time.
- **That a new machine could wait until it had applied a primary's entry.** In seed 250356 that primary's first commit was its own removal, which left two such machines in two sites. Knowing the entry to be committed is enough.
- **That a camp knows whether there is a primary.** A stolen laptop told two camps that there was, and so kept `voters force` from working. Only a voter's word counts now.

## Options weighed and not built

| | |
|-|-|
| Arbiters with a disk, and larger quorums while some have restarted | Camps that restart in the dark could then still help. But enough old disks at camps would fork the log, and today any number is harmless. |
| Dropping dark camps from the arbiters within minutes | The smaller office could then be lost in the dark. But an office that is lost during an outage could not be outlived when the camps return. |
| Letting `voters remove --lost` stand in for the camps | That command is safe even if the voter is alive. With the other office going on, it no longer would be. `voters force` asks for the stronger word. |
| Every commit on every voter, as with Kafka's in-sync replicas | It is simpler, but the slowest disk sets the pace, and three sites would change. |
| Having a lone voter's commits wait for a camp | It would spare the last commits when that one disk is lost, and add a satellite's round trip to every final result for days. |

## Measured

**The gap between commits, in simulated time.** Five camps are 600 ms away, and an office is cut off in silence. Each figure is the median and the worst of 20 seeds.
At first all the voters of an office asked for votes as soon as the camps' replies came, and often split them. They now take turns 40 ms apart.

| voters | lost | the primary was in | at first | with turns |
|-|-|-|-|-|
| 2 + 1 | the smaller | the smaller | 2.3, 2.7 s | 2.4, 2.8 s |
| 2 + 1 | the smaller | the larger | 2.9, 4.0 s | 2.9, 3.2 s |
| 2 + 1 | the larger | the larger | 3.7, 3.7 s | 3.8, 3.8 s |
| 2 + 1 | the larger | the smaller | 4.0, 4.2 s | 4.1, 4.3 s |
| 3 + 2 | the smaller | the smaller | 2.3, 2.8 s | 2.4, 2.8 s |
| 3 + 2 | the smaller | the larger | 3.0, 3.5 s | 3.0, 3.3 s |
| 3 + 2 | the larger | the larger | 4.4, 5.5 s | 3.9, 4.0 s |
| 3 + 2 | the larger | the smaller | 4.1, 4.4 s | 4.3, 4.5 s |

The floor is 1.65 s: 0.45 s to notice the silence, and two round trips. A third round trip is the pre-vote, without which an office that was cut off would raise its term all the while.
The smaller office waits 2 s, so that the larger wins where both reach the camps.

**On real processes,** with one run each, on a machine that was busy with other work:

| | |
|-|-|
| 3 + 2 voters and five camps, 300 writes a second; from the fault to a camp's next final result | The larger office cut off: 5.8 s; killed: 4.4 s. The smaller: 3.6 and 3.3 s. |
| The same with 2 + 1 | The larger: 5.7 and 4.2 s. The smaller: 3.0 and 3.2 s. |
| `bench surge --offices 2 --fault power`, 2 + 1 and five camps, 3,000 writes a second | Commits stopped for 5.5 s without the larger office. With three sites, an office's loss stopped them for 0.7 s. |
| `bench settle --offices 2 --lose-office`, while one camp of three returned with 40,000 writes | Commits stopped for 5.3 s without the smaller office. |
| The same while all six camps returned with 40,000 writes each | By its log, the smaller office had decided its roster 3.5 s after it noticed the silence. The run then ended unchecked, since the benchmark sent a read to a voter that it had killed. |

Later, at a load of 100 to 200 on 32 cores, with 2 + 1 voters, five or six camps and every answer right. Each is one run, and gives the longest gap between commits.

| the office that loses power | the larger | the smaller |
|-|-|-|
| `bench surge --offices 2 --fault power --office SITE`, 3,000 writes a second | 4.1 s | 2.8 s |
| `bench settle --offices 2 --lose-office --office SITE`, while all camps return with 40,000 or 80,000 writes between them | 4.6 s | 3.4 s |

In the simulation, 1,000 failovers that began within 3 s of the return of all camps, some on `thin` links, took under 4 s in 706 runs and under 8 s in all. That is until a write made after the loss has committed.

**The cost to a final result** is at most one round trip between the offices, which a primary in the larger office did not need before. Three sites always paid it.
In that `surge`, the median at an office was 96 ms with two offices and 125 ms with three, and at a camp 814 and 887 ms. The differences are within that machine's noise.

## How it is checked

`commit.TestRandomOfficeFaults` kills, parts, wipes and puts back whole offices, with a stolen server in half of its runs. `emberlab sim --offices` passed 200 seeds, and 221 of 224 with `--mixed`.
The other three expected a hold to come into force while a restore of the voters had left no primary. That check is meant for runs without faults, and now leaves these out.

We then broke the code in eleven ways, one at a time, and scripted tests catch ten. The one that survives lets the arbiters stand in for a voter of the new roster. Two other conditions prevent that too, so only the model shows it.

## What is left

- Losing the smaller office while most camps are dark stops commits, and did not before.
- With fewer than two camp servers, or with most of them dark, a restart beside a dead voter still waits.
- A copy of a voter's key that starts empty at the very address of a machine that runs on is taken for a wipe. It can then speak for its office.
- The rule replaced few special cases, since clusters without camps still need them all. The roster, the log and the arbiters have packages of their own, and `Group`, which had grown from 147 methods to 168, [has been split](parts-of-the-group.md).
- The model has no learners, no changes of the voters and no forced elections. The simulation has those.
