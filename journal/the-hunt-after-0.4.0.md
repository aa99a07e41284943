# The hunt after 0.4.0, and what its fixes cost

Release 0.4.0 began with 118 failing scripts. This entry says what further testing found, what went wrong in the first fixes, and what they cost. Each bug has [its own file](bugs/README.md). The testers were models that had not written the code.

## What testers found

Three testers took 0.4.0 itself: one the core, one the clients and one the operator's tools. They found 28 bugs that were on no list. Among them were two forks, two losses, and several wrong answers in plain use. Most of those in the command line have one cause: a command reads from a replica that is behind, says nothing, and writes on what it has read.

Four more testers then took the fixes, one group each, and found 21 bugs. Sixteen are in 0.4.0 too, or are holes in a fix. The other five were made by the fixes:

| The fix | What it broke |
|-|-|
| A tentative revocation travels by itself | [It overtook the backlog that its write waited behind](bugs/a-notice-overtook-the-backlog-that-its-write-waited-behind.md), so a camp never settled. |
| A `join` can be repeated | Laptops that were copied from one image shared a key. |
| Cold voters wait for every site | In two ways, they wait for sites that are in reach. Both are still open. |
| The handover pages the waiting writes | It answered 410 while a backlog committed, so that paging was undone. |

The simulation found two more: [a cut-off replica swept writes that had yet to commit](bugs/a-cut-off-replica-swept-writes-that-had-yet-to-commit.md), and [a power cut could bring back the wait on an old folder](bugs/a-power-cut-brought-back-writes-that-were-given-up.md).

## The second wave

Three new testers took those fixes again, at b775ce44, and found 18 bugs. Eight were forks after a snapshot or a restore, each by a machine that the voters had failed to wait for or to name. Then the rules, pay, dispatch's tools, the page, trackers and the libraries were mended. Five more testers each took one group, and found 38 bugs in about 22 minutes each:

| Group | Bugs | The worst |
|-|-|-|
| Cold voters, the mark and the census | 8 | A full mark dropped its newest write, which the fix had caused. |
| The libraries | 5 | A stream hid a 410 and missed its own results, which the fix had caused. |
| The page and dispatch's commands | 12 | To cancel a stale fill erased the crew's newer need, which level 6 had caused. |
| The rules and pay | 5 | An urgent edit passed a waiting write with one of level 6's checks. |
| Trackers and the command line | 8 | A repeated cancel took back pay, which the fix had caused. |

A sixth tester took the mends of the first two groups, and found six more. Three were made by those mends, and the likeliest stalled every cold start beside a camp with two servers. The mends of the last three groups, and of those six, have had no tester.

So every group of fixes bred at least one bug, and most of those were in a new mechanism. No tester has yet taken a group and found nothing.

These checks ran on the way:

| Check | Commit | Result |
|-|-|-|
| Damage in one place, 500 seeds | 8586ceb1 | All passed. |
| 300 new seeds each with `--offices`, `--rebuild` and `--trucks` | 39164aec | One, none and two failed. One of the last two is mended, and the others are known issues. |
| `check/run --short`, seed 756315 | c8c643c7 | Two violations of "a session's last word stands", both about one booking. Two releases were superseded by a later amend that had been overtaken itself. The specification says so, and the slots are those of the session's own order. The judge is not yet mended. |

## What we got wrong

**We mended a list case by case.** Three mends in turn each added a kind of machine to those that cold voters await, and testers found four more kinds. [One list of keys](bugs/cold-voters-skipped-machines-that-could-have-commits.md) took the place of those cases, in fewer lines.

**One pass of CI proved too little.** Two tests that had passed failed in the next run of the same commit, and nothing of that day landed. One was [a real fault of `retire`](bugs/retire-failed-when-a-season-was-forgotten.md).


**We excused a failing seed.** That sweep first showed as an express copy that committed late. It looked harmless, and the simulation's judge was taught to pass it. A second reader refused the excuse, and the same fault then reordered ordinary writes in another seed. Both seeds later passed again without any fix, only because other commits had shifted their timing. So debug a seed on the commit where it failed.

**The cold start was modelled, and still forked in four ways.** The model checks the rule. Two of the four faults were in the list of sites to which the rule is applied, and the model takes that list as given.

**The code grew.** The aim was to end no larger. Dropping the links with 0.3.1 [deleted little](dropping-links-with-0.3.1.md), and the second copy, the notices, the census and the budget for reads each added hundreds of lines.

**The machine was overloaded for most of the work,** at 1.5 to 3 times its cores. So the times below are rough, and far fewer seeds ran than were planned.

## What the fixes cost

| Fix | Cost |
|-|-|
| [A second copy of waiting writes](second-copy-of-waiting-writes.md) | It takes 250 bytes a write. Opening 200,000 writes takes 1.7 s in place of 0.7. An acknowledgement and a return showed no difference beyond the noise. |
| [The primary copies parked writes](the-primary-copies-parked-writes.md) | An edit of a book that is lost in both copies is rejected, where it waited. A write behind a gap stops its replica's covers. |
| [Cold voters wait](cold-voters.md) | After most voters reboot together, commits wait for every site or for an administrator. So they do at the only voter's first start of this release. |
| [No voter goes on alone](no-voter-alone.md) | Two offices need two voters each to outlive either. |
| [Waiting for answers](waiting-for-answers-not-for-timers.md) | A stop beside a slow disk can take a minute in place of 20 s. |
| [A force names laptops](a-census-by-key.md) | Nearly every force needs `all:laptops`. |
| [One budget for reads](one-budget-for-reads.md) | A long read can get 503, and an answer can lack a costly warning. |
| [Urgent writes harm nobody](urgent-writes-harm-nobody.md) | 22.9% wait in place of 12.0%. Judging one behind 200,000 writes takes 10 to 20 ms in place of 0.4. |
| [One list of keys](bugs/cold-voters-skipped-machines-that-could-have-commits.md) | A server or a removed voter that is gone holds up each cold start until it is revoked. A cold start takes up to 5 s longer if a laptop is off. |
| [Writes check what was seen](writes-that-check-what-was-seen.md) | They need rules level 6. A covered fill of a withdrawn request loses its cover. |
| A start waits for its links | A laptop that is alone serves reads 2 to 3 s later. |
| Each body is checked | Each new write is decoded once more. |

The time to settle has not been measured again.
