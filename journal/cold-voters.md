# Voters that start cold wait for every site

**Decision.** A voter keeps a counter in its machine's memory. If the voters whose logs don't fit their counters could commit by themselves, they wait until every site has shown that it has nothing later, or for a force. We would undo this only if a machine could tell a reboot from a snapshot for certain.

It reverses the earlier choice that a start must end by itself while camps are dark. That choice gave the camps five seconds, and [a snapshot then made one tender final twice](bugs/snapshots-of-most-voters-forked-the-log.md). The brief lets commits stall, and does not let a final result change.

## What it costs

| What starts | Cost while a site is out of reach |
|-|-|
| Any voters' programs, after a stop or a crash | Nothing new |
| One voter of three or more, after a reboot | Nothing new |
| The only voter, two of three, both offices, or an office that goes on alone, after a reboot | A wait for that site, or one `voters force` |
| The same at the first start of this release, or on a system without `/dev/shm` | The same |

With 35 camps that are each dark 5% of the time, 83% of such starts would wait (1 - 0.95^35), and with trucks nearly all. The danger is that the force becomes a habit, so `status` puts one question before it: was any voter put back to a snapshot?
During the wait, the only voter refuses reads if its log has commits that it had not applied.
A stolen laptop can prolong the wait until the force, by claiming commits. The simulation's administrator therefore forces in runs with a thief.

The counter is one write of 28 bytes to a file in memory for each sync of the group's log. We did not time it. Nothing new is stored on disk, and reports have five optional fields that release 0.4.0 skips. A voter of that release counts as cold until it has recovered, but it elects by its own rule, so the protection begins once all voters are upgraded.

## The counter

| Option | Verdict |
|-|-|
| No counter: every start is cold | The only voter would wait at every upgrade and crash. |
| A token on disk after a clean stop, or a short downtime | A snapshot has the token, and may have the clock. |
| A number for each batch of the store | It needs a new key in the history, and the store would have to know of it. |
| The last commit | A follower acknowledges entries before it knows them to be committed. |
| **The term, and the last entry that is durable** | Chosen. The log already has both. |

The term is an upper bound, and the entry a lower one. A higher term on disk shows that the voter has run without this counter, as under the last release. A cold voter writes a zero counter until it has caught up, or a second restart would make it warm.
The file is in `/dev/shm`, which the unit's sandbox leaves writable. Its name depends on the key and on the boot's ID, and not on the home's path, so that a home and its copy share one counter.

## What the model and the simulation found

We wrote `model/cold.pml` before the code, from a trial patch. Spin found two forks in the rule as we first had it:

- The patch let a voter whose log is not the latest pass without comparing the sites' commits, "since it can't lead". But the voter with the latest log may be warm and poll nobody, and it leads with the cold ones' votes. Now every poller compares the sites with the latest log.
- Sites may be heard in turns, but their word must be void when a voter is declared lost, and not only when one starts cold. A site may have got a commit from that voter after it spoke.

The patch stalled 2 of 30 seeds with trucks. A truck that stands beside another does dial a voter when there is no primary, but it drops the link as soon as the two have greeted, and the voters list their links only four times a second. So a voter now reports such a visit when the link ends. That needs no change at the trucks.

We kept the five seconds for warm starts, which the patch deleted. They are how an old machine, whose program is started again after a restore elsewhere, hears from a camp that it has been replaced.
We also first meant to skip sites that a force had given up. But that list is on the disk that the snapshot puts back, and such a site may have rejoined since.

## What is left

A commit that reached no known site is lost unnoticed, and a snapshot that includes memory starts warm. [The limits](../spec/limits.md#voters-and-thieves) have the argument.
