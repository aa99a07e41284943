# A long fault run forces its way past the camps, and runs at 300 writes a second

**Decision.** When a replacement has left two voters that wait for camps which the faults keep away, `emberlab torture` runs the `voters force` that `status` names. The long run before a release is `--fenced --rate 300`, where it was 3,000. The judge is unchanged.

**Figure.** A run without the force committed nothing for 89% of its time, and not at all in its last five minutes. With it, and at the lower rate, a run of 30 minutes stood still for 71% and was clean. The next failed, on a machine with ten times more work than processors, and the third was clean. [fault-runs](fault-runs.md#the-runs-of-the-release) has every run.

**We would undo** the force if a replacement no longer passed through two voters, and raise the rate on a machine whose cores the run has to itself.

## Is the wait needless?

Removing one of three voters leaves two offices. After a crash, a voter of those waits until the camps say that they know of nothing later. We looked for a case that could do without them, such as one voter that has never stopped.
There is none. The other may have been cut off, gone on alone with the camps' consent, and then been put back to a snapshot, and the one that kept running would have seen only silence. So the product stays as it is.

The faults have the camps' links nearly all the time. A deck of 36 faults is dealt in about a minute, and has about 215 s of faults for two links. A voter is killed about every 10 s, which begins its wait anew.

| option | |
|-|-|
| Start the successor first, as the guide says | The lab would need a fourth voter's machine, which thins out every fault on a voter. And the removal and the promotion are still two rosters, so a crash between them leads to the same wait. Not built. |
| Remove and promote in one roster | It would close that gap for a learner, but not for a successor of the same name. It changes the commit group, which we did not want just before a release. |
| Deal no more faults to the camps' links until the successor votes | The faults under way would last another 45 s or so, by our reckoning. Cutting those short would end most cuts before a camp relies on its hold. |
| Force an election amid the other faults | Built first. A force needs both voters to have run for 5 s, and the first two took 39 and 24 s. Commits flowed for 20% of six minutes. |
| **Force it, and spare the two voters meanwhile** | They are spared only where the run would have stood still, and for about 15 s. It also tests the force under load, which torture had never done. |

A second reader found the first version less strict than the old test. It forced whenever any camp had a fault, and so would have hidden a wrong wait for a camp in reach, which used to fail P7. Now a fault must have the very camp that the voter names.

## Where the rest of the time goes

We sorted each second without commits by what the voters' statuses said.

| seconds, of 905 in the run of seed 6103 | |
|-|-|
| Commits flow | 318 |
| A voter has just started, and must hear from another | 221 |
| Two offices wait for the camps | 195 |
| After all have started, the camps get 5 s | 51 |
| A voter reads its disk | 36 |
| A new primary waits for word of a camp with a dormant hold | 11 |
| Anything else | 74 |

So a run still stands for most of its time, in many short spells. Looking into the long ones found two faults in the product.

**A voter with a damaged history took 16 s to link, at each start.** The others could not restart without it, and commits stood for 100 s. It searches the old history for bodies, and the search for flipped bits built a table of 524,288 entries anew for each file.
With one table for all, the search of a history of a million commits takes 0.4 s in place of 10.2. It still grows with the history, and still comes before the first link.

**A rolling restart stalled commits for up to 10 s** in the simulation, if a camp with a dormant hold had gone dark in the last 30 s. Voters passed on only their own word of a camp, so after the restarts nobody had any, and the new primary [listened for 15 s](holds.md#a-voter-that-has-just-started).
The test of rolling restarts had no holds. With them it failed three of six seeds. A new link between voters now carries second-hand word too, for 3 s, and the longest gap is 0.9 s. Such word is made a second older each time, or its echo would keep a hold dormant for ever.
We left the case in which all voters crash together. In one run they never stayed up for 15 s, and nothing committed for a minute under one primary after another.

## The late answers at 7,000 writes a second

A run of 1d14214d at that rate had 144 violations of "no needless wait", and its record is gone. We provoked the same with 7,000 a second on three cores, and timed each request in the client and in the replica.

| answers that took over 1.4 s, by where most of that went | at 5175daf7 | with events encoded outside the record's lock |
|-|-|-|
| The client's wait for the record's lock | 30,269 | 602 |
| The client's connecting, writing or reading | 457 | 27,437 |
| Between the two processes | 4,497 | 4,006 |
| The replica's queue for its lock | 2,376 | 431 |
| Violations | 3,125 | 12,729, and 2 of P6 |

We first suspected the 1.5 s that an urgent write waits for a replay, and found no such case in a record. Then we took the record's lock for the cause. **It was only where a starved load generator queued.** Without it the clients queue for a processor, in no order, and overtake each other more.
That change stays, since a batch of 10,000 no longer holds up the time of every other answer, but it gained nothing here. In the six slow calls that we read at the replicas, none had waited for its session. So we put the 144 down to overload, without proof for that very run.

The two of P6 were connections that the replica had closed. It does so to one that was never used after 10 s, and sooner among 1,024 such. The run's clients kept idle connections for those very 10 s, and now keep them for 5.

The report now has `starved_s`, the longest that a client waited for a processor. It was 0.54 s at 7,000 a second on three cores, and 0.02 s at 300.

## The rate

We chose it before the long runs, for two reasons.

- **The machine.** At 1,000 a second, ten cores were 86% busy at the median, with other work on them too. At 300 the run took about five. Most of that goes to starts, which grow with the waiting writes.
- **The links.** The faults add about 800 writes a second of their own. At 1,000, ten minutes left the camps 576,000 writes, and one link needed 47.5 s of the 48 for which P7 is promised. That run's voters stood still, so it may overstate this. At 300 the camps catch up now and then.

**A high priority did not shield a run from the machine's other work,** and `starved_s` did not show that: it was 0.08 s at a load of 400, while the replicas waited for the disk. So a long run needs a quiet machine.

What differs from 3,000 a second: there are 150 clients in place of 1,500, the log ends at about a third of the length, and no run ends with millions of waiting writes. The faults and their pace are the same.
**So these runs say nothing about P7 beyond its promised backlog,** which earlier runs missed, nor about long steps under such a backlog.
