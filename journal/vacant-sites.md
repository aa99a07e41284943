# Three sites become two offices as soon as the third voter is removed

**Decision.** We built a vacancy, in which the two remaining voters went on as plain Raft for five minutes, and took it out again. Commit 174069bd has it. The manual says to start the successor before removing a voter, and `status` names `voters force` if the voters must wait for dark camps.

**Why it went.** A test on real processes removed the third voter, and lost one of the other two offices 20 s later with all three camps in reach. Release 0.3.1 went on after 3 s. With the vacancy nothing committed, and only a primary could have ended the vacancy, so the way out was a restore.
So it traded a promise that holds in the usual case, with most camps in reach, for a gain in a test whose two camps are nearly always cut. The wait that it removed ends by itself when the camps return. The one that it added doesn't.

**Figure.** This is what it gained, in `torture --fenced --duration 3m --rate 200 --seed 9303`, with three sites and two camps, one run each on a busy machine:

| | time without commits | of which with a sound majority linked | longest such spell |
|-|-|-|-|
| two offices at once | 91% | 63% of all the time | 12.0 s |
| a vacancy | 52% | 30% of all the time | 6.7 s |

The second run got through three replacements, where the first stuck at one. Its long pauses follow kills of two or three voters, mostly as the [five seconds that the camps are given](voter-recovery.md#waiting-for-every-camp).

**We would bring it back** if a vacancy could keep the camps' failover, so that it cost nothing.

## The problem

Two short runs of `torture` had committed nothing for two of their three minutes, soon after a voter was replaced. We ran both seeds again and read every voter's `status` from the record.

With three sites, removing a voter leaves two offices. In the four seconds before the successor started, a cut deposed the primary, and then a voter was killed. From there on the voters waited for both of the two camps, as two offices must.
The faults kept one camp or both out of reach nearly all the time, and killed a voter about every ten seconds, which rightly begins the wait anew. The run with two offices stood still in the same way with no replacement at all. From five seconds after each start, `status` named `voters force` with the sites to give up.

One part of that wait was needless. A camp's reply was forgotten after 5 s, so both camps had to be in reach at one moment. A reply now counts until the voter restarts: what it rules out happened before the start. An [earlier entry](fault-runs.md#the-ninth-run-of-30-minutes-stood-still) says that camps in turns were enough, which held only for turns within those 5 s.

## Options

That change alone left the first row above. The rest of the wait is needed once the voters are two offices, but nothing needs them to become that so soon.

| | |
|-|-|
| Only tell operators to start the successor first | We first settled for this, since with 35 camps the rule for two offices seldom waits. The 91% changed our mind: an agency with three sites has never read the page on two offices, and should not meet its waits. |
| Never become two offices after a removal | An agency that has lost its third site for good would stay unable to outlive another loss. |
| A vacancy that lapses (built, and taken out) | For five minutes commits need both remaining voters. If the removed one was dead, they needed both already. |

The roster marks a vacancy by naming only the removed voter's place. It then gives no site for the voters, so release 0.3.1 counts by it just as this one does, though a primary of that release ends it at once.
The time only decides when the primary proposes the next roster, and no vote depends on it.
