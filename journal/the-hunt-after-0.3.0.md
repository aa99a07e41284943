# The hunt after 0.3.0

Release 0.3.0 could make one tender final for two crews, erase worked hours, and replace a good backup with a broken one. This entry says how the bugs were looked for, what went wrong in mending them, and which leads are left. [Each mended bug](bugs/README.md#since-28fc2a94) has a file, and [the README](../README.md#known-issues) lists the open ones. All reviews and labels are a model's.

## A first set of fixes was lost

The fixes were made twice. The first set failed CI near the end of its run, and neither its commits nor that run's output were kept. So the cause is unknown. Three were possible, and each has been dealt with:

- **A test hung in one run of 75.** That was [a real bug](bugs/a-new-port-silenced-a-voter.md).
- **Tests on the wall clock ran beside the simulation,** which takes every core. On 0.3.0's code and a shared machine, `TestShortRunKeepsThePromises` failed when a laptop was not run for a second, by its own log. The two sorts of package now run in turn. No test's limits changed, but those on the wall clock meet less load.
- **Any change to a message reshuffles the simulation's 1,400 fixed seeds,** and some new seed then meets an old, rare bug. So the last change of behaviour must come a whole sweep and a repair before the end.

The first set was also tested, and 24 of the 49 faults found in it were regressions. Those were given to the second attempt as things to design for.

## The searches at 28fc2a94

Each took an hour, on real processes, and knew the bugs that had been listed before.

| part | new bugs | random load |
|-|-|-|
| The core | 12 | Ten runs, with about 537,000 commits and 1,800 fault steps. All settled within 14 s. |
| The operator's tools | 12 | Twenty runs of operators' actions. Three stopped in documented waits, and were not judged. |
| Clients and connectors | 32 | |

Only one of the core's twelve came from the random load. The rest came from reading the code behind a promise. That load had no wrong clocks, full or damaged disks, forced elections or upgrades, so about half of the promises were not checked against the record.

## The reviews of the fixes

Four reviews of half an hour each read the fixes, and tried them on real processes beside 0.3.0. Most of what they found was in worked time: a rule that protects the past from one edit denies it to another, which had been carrying it along. Two mends of a regression each brought a new one within minutes, so a mend needs a review as much as a fix does.

Seventeen reproductions of 0.3.0's bugs needed another set-up, and passed with it. Those that let restored voters elect by themselves, or gave a bare `voters force`, now force with `--give-up` for the sites that are out of reach. Those that erased past time give `rewrite`, and one gives `revoke name --force`.

## The searches at 53f83f69

| part | new bugs | of those, not in 0.3.0 | random load |
|-|-|-|-|
| The core | 10 | 7 | Seven runs, with 265,000 commits and 1,359 fault steps. No fork, and no lost commit. |
| The operator's tools | 12 | several | Three runs, of which one stopped at a force that was rightly refused. |
| Clients and connectors | 12 | 4 | The three libraries made 703,590 calls in 58 runs under faults, half over TLS and half behind default nginx. None was lost or doubled, and no read went back. |

Again nearly all came from reading. The tool that found most compared a crew's edits in a dark camp with the same edits at a connected twin: 200 of 1,000 sequences differed.

Half-hour reviews of the next fixes, for requests and for covers, found twelve more bugs, and eight of those are worse than 0.3.0. They came too late to be mended before a sweep. Three sets of rules had been merged within a few minutes of each other. Each had passed its own seeds, and together they failed over twenty of the fixed ones, mostly because one's judge didn't know another's rule.

## The searches at e9a4f496

| part | new bugs | of those, not in 0.3.0 | random load |
|-|-|-|-|
| The core | 13 | 2 | About 550,000 commits under faults. No final result changed, and nothing committed twice. |
| The operator's tools | 8 | 1 | Twelve runs, seven of them from 0.3.0. One ended when its harness wiped a voter beside a damaged one. |
| Clients and connectors | 9 | 5 | 125,998 calls of the libraries, and 984 actions on the page. None was lost or doubled. |

The record was checked, at least in part, against about half of the 174 promises. The rest need scale, a quiet machine, full disks, thieves, upgrades or the page. Its judge had to learn level 4's rules after its alarms, and now checks only the simpler requests.
Eleven of the core's thirteen came from tens of thousands of short stories of one booking or request, compared with a connected twin or with what the crew had been shown. The judge of the long record found none, since it doesn't know which hours a crew worked.

Half-hour reviews of the fixes found 19 more faults, most of them regressions, and all but four are wholly mended. One was a new fix that made `export` write an empty file and exit 0. Another counted a shift twice, and its own test expected that.
So the rate has not fallen: three searches in a row each found thirty bugs or more, and each set of fixes made a dozen or more. What has changed is where. No search since 28fc2a94 has forked the log without a restore or a force, while worked hours and requests yield new cases every time, because an edit's meaning depends on when it was made, what it was shown and what overtook it.
To make *Rebook* an amend caused three of the page's regressions, so it is a book again.

Nine reproductions of 0.3.0's bugs still need the other set-ups that are described above, and pass with them at e9a4f496.

## Judges that are still looser than they need be

Three second readings have gone through the changed judges and tests, and [most of their tightenings are made](sweeps.md#the-judges-that-were-tightened). These are left:

- Past a missing body the audit passes any first `conflict`. A plan's unchosen step may have the id, and `/v1/results` doesn't list those.
- The independent check has no planted lie that drops the news of a cancelled booking with hours. We wrote one, but its load makes almost no such change: a short run had one, and that didn't suit.
- Both judges of worked time, and both of requests, were written beside the rules and follow them case by case. So they catch a slip in the code, but not a wrong rule. The searches by reading found those.
- Every kept home is opened on new ports, and so is forced.
- The independent check lets any express copy with `keep` be declined if it would not get what it was shown. It should also demand that the unit was taken out of service.

## Leads

- A `seen` is in its booking's history. By reading, a primary that lacks its body takes it for an edit, and drops the hours of an overtaken one.
- While `voters force` is running, a status says only that. It hides the advice that one voter's log contradicts another's, which shows once the command is stopped.
- Seed 5401 of `torture`, in three minutes near fa506a69, had eight needless waits.
- To bound what each write can add to the clock would not end a thief's reordering by stamps. A replica that has seen many of his writes is still further ahead than one that has seen none can follow.
- By reading, a book without worked time whose cancel came ahead is refused, so a later amend that moved it earlier keeps no hours.
- A dispatcher's newer sighting that waits in a camp is superseded by an older one that the same client enters later.
- An urgent cancel passes its author's waiting plan with `stands()` of that booking, which is then `unmet`.
- By reading, a plan near the largest size may get 413 when it is retried with its ticket, and holds that are over count toward the 1,024 for good.
- On a crowded machine, one short run of the independent check had a failover of 10.3 s, and another broke promise 44. Neither is traced.
- Two covers broke as `gap` in one run. [A later search](who-may-cover.md#the-two-covers-that-broke-as-gap) found one way in which that was a fault.
- A booking is paid for two units at once if a dark crew's amend commits after a dispatcher's later change of unit. By reading, a dispatcher's earlier amend from a dark camp undoes the crew's final release.
- A crew that books in a dark camp, changes the incident, and radios the request in under the new one gets two units. A lost book's handover or new incident never reaches the export of hours.
- *Put it back in service* sends the position that its replica has, so from a dark camp it may undo a later move.
- `retire` with another `--site` passes at a lagging laptop for which a hold waits.
- By reading, `revoke replica NAME` at a replica that has met only the replacement's key revokes the replacement. (Shown, and mended in 0.4.0: only the machine that gave a name out takes it for a key.)
- `/v1/results` once differed between voters. It did not repeat.
