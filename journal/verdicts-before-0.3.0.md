# What the independent checks found, up to d1ded3e9

This is the record that the page on guarantees used to carry. "Held" means that a check saw no violation. A verdict that names no commit is from [ae0db0e](fault-runs.md#at-ae0db0e).

## Bookings

| Promise | Verdict |
|-|-|
| **P1** An acknowledged write is on disk there | Held at d1ded3e9, with kills. Power cuts were tried at 61c4a82, and are simulated today |
| **P2** It commits exactly once | Held at d1ded3e9. An id that doesn't say whose it is [can be taken](../spec/limits.md#writes-and-their-results). |
| **P3** One order everywhere | Held at d1ded3e9 |
| **P4** Committed results are final | Held at d1ded3e9. The simulation once showed [a tentative revocation as committed](../README.md#known-issues) |
| **P5** Own writes; never backward | Held at d1ded3e9 |
| **P6** Always writable | Held at d1ded3e9 |
| **P7** Settles within 60 s | Held at 251f05bb on small clusters. [Twenty camps that return at once](figures-of-0.2.0.md#twenty-camps-at-once) among 113 replicas took up to 50 s, but **up to 176 s with writes going on**, on one full machine. Of six 30-minute runs of `torture` only [the fourth](fault-runs.md#the-fourth-run-of-30-minutes) kept it, with a backlog far too large to test the 60 s. Among 600 replicas those camps took 88 s before the fixes, and that has not been repeated |
| **P8** No double booking | Held at d1ded3e9 |
| **P9** No change to a live booking goes untold, on any device | Held at d1ded3e9. **The simulation breaks it** in [rare cases](../README.md#known-issues) |
| A [covered](../spec/holds.md) result commits as it was shown, or names its cause | Held at 251f05bb |
| With `keep`, a crew gets what it was shown if that is still free | Held at 251f05bb. A retry needs [its ticket](../spec/retries.md#tickets) |
| A divert displaces nothing that it doesn't name, and changes no committed result | Held at 251f05bb |
| Results follow the booking rules | Held, with `where` and `near`, up to [the budget for searches](../spec/limits.md) |
| So do tentative results, and a cut-off camp agrees on them | Held, for tails of up to 18,480 writes |
| A later change of a session is never undone by an earlier one | Held at 251f05bb |
| All of a batch commits, or none, also after a kill | Held at 251f05bb |
| One site's costly writes hold no other site up | Not yet checked independently. A write that depends on a costly site's [waits for it](../spec/limits.md) |
| A backlog gets through in short spells of uplink, both ways | Not yet checked independently |
| An acknowledgement never waits for the session | Not yet checked independently. `torture` [once objected](fault-runs.md#the-fourth-run-of-30-minutes), when a laptop paused for 1.5 s. [The likely cause](bugs/an-urgent-write-held-every-request-up.md) is mended |
| A voter with thousands of its own writes waiting answers them rightly | Tested with 24,031 waiting writes, both connected and cut off. The test had no clashes |
| A camp that is far behind gets [its own final results first](../spec/sessions.md#results-ahead-of-the-log), and they are those of the log | Held in aimed scripts |
| An [urgent write](../spec/urgent.md) passes its site's backlog, unless it depends on it | Held at 251f05bb |
| A return that is broken off loses and doubles nothing | Held in 23 returns of 24,000 or 40,000 writes, whose link was cut or server killed after 0.8 to 3.2 s; 6 were nearly over by then |
| After a start, reads wait until the replica has caught up with the peers in reach | Held for 22 camp servers restarted in mid-return, on `geo` and `thin`; 9 had an old or empty disk |
| A replica with [an old data folder](../spec/storage.md#an-old-data-folder) serves no reads until it is back at its mark | Held at 61c4a82 |
| What a write's origin had seen commits before it, unless it is an express copy, what was seen is an express copy that is declined, or [sites must take turns](../spec/limits.md) | Held for a batch, and for batches sent in turn to one replica. The rest was not tried independently. |
| The log holds each write as it was sent | Held, also for 16,900 look-alike writes over satellite links and in carried files |
| A wrong clock costs no safety | Held at 251f05bb |
| One wrong clock, or a pause of the primary, changes no final result | Held at d1ded3e9. It takes [three clocks](../spec/limits.md#writes-and-their-results) |
| Time that was worked stays with its booking and its unit | Held at d1ded3e9 |
| A crew is told when it is [given a booking](../spec/writes.md#owners), or one is taken from it | Held at d1ded3e9 |
| [Another spelling](../spec/writes.md#names) of a resource's name is the same resource | Held at d1ded3e9 |

## [The API](../docs/api.md)

| Promise | Verdict |
|-|-|
| Routes, fields and status codes are as documented | Held |
| A different write under a known id gets 409, or is logged as a conflict | Held |
| The answer to a write is that write's own result | Held, also at a camp that caught up from truncated history, with 90 rivals for one id |
| `wait=committed` ends at the commit or the timeout; a batch is accepted all or none | Held |
| Events miss no commit, and resume anywhere | Held |
| A resumed stream misses no changed result, nor does one that is opened just after a write | Not yet checked independently |
| No read goes back on what an event or a list of revocations gave as committed | Not yet checked independently |
| A crew is told when somebody else amends or cancels its booking, or takes its resource out of service | Held at 61c4a82 |
| With `stale=ok` a replica that is behind the session answers and says so, and the session loses nothing | Held at 61c4a82 |
| A replica that is empty or behind the session answers `pending` or 503; `session/reset` | Held |
| A write just after a start is `pending`, or answered rightly | Held, with 150,000 writes to replay |
| `out_of_touch_s` counts on across restarts and suspends | Held across kills and pauses: never too low, and up to 21 s too high |
| A write is accepted whatever its session token says | Held, for garbled and foreign tokens |
| Session tokens stay under 1 KB at an ordinary camp, and never pass 3,200 bytes | Not yet checked independently. Many streams or covered answers can [take one over 1 KB](../spec/limits.md#sessions) |
| A sign-in code gives its maker's own token, once, for five minutes, and can't be guessed at speed | Not yet checked independently |
| The page books once although answers are lost, and shows a crew the same changes on any device | Not yet checked independently |
| Truncation keeps every result | Held |
| Bad input is refused, names its field, and stores nothing | Held |
| Availability is what is free, nearest first; paging | Held |

## [Security](../docs/security.md)

| Promise | Verdict |
|-|-|
| A code works once, and expires; a cut-off camp can enrol | Held |
| Only the authority enrols servers and issues higher rights; a laptop issues nothing | Held, for the unchanged program |
| Foreign, expired and incomplete tokens are refused; the API takes TLS, and is plain off loopback only if asked | Held |
| Each write records who made it, and its rights are judged at commit | Held |
| A revocation shuts its target out as it spreads, with or without the primary, and the target's status says so | Held |
| A revoked server's laptops learn of it in bounded time | Held for 40 laptops on loopback, under unchanged servers: within 10 s, also with one voter dead or two of three revoked, and 17 s with one silent |
| Writes that commit before a revocation stand; those after it are logged as `rejected` | Held at ae0db0e. A write that rests only on a revoked voter's signature [is dropped](../spec/limits.md#writes-and-their-results), and not logged |
| A damaged, foreign or revoked replica's carried file is refused; reading one twice is harmless | Held |
| Slow, endless and oversized requests are ended, and hold nobody up | Held |
| Strangers on the peer port disturb no open link | Held, with garbage and with 1,500 silent connections a port |
| A stolen laptop can't forge a commit, write in another's name, or block another's stream | **Not checked independently**: that takes a changed program |

## [Operations](../docs/operations.md)

| Promise | Verdict |
|-|-|
| Voters are added, replaced and removed, and the primary handed over, while running | Held. Under load, only handovers and a removal that a power cut interrupted were tried |
| A change that would stop commits is refused; no revocation takes the majority away | Held |
| A removed voter never counts again, whatever its disk says, and its writes still commit | Held |
| A replica with an empty or old disk rejoins by itself | Held |
| A restored voter shuts out the machine that it replaces, and a replica that meets two logs calls nothing final | Not yet checked independently |
| Either of [two offices](../docs/offices.md) goes on within 10 s without the other, if it reaches most camps; the other rejoins with any disk | Held at d1ded3e9, within 6 s, with up to four camps |
| With most camps in touch, a voter restarts beside one that has been down for 5 s | Not yet checked independently |
| Five voters in three sites outlive any one site; a minority commits nothing | Held, also with both of an office's disks lost |
| Without its server, a camp's laptop takes the uplink | Held |
| A camp finds itself again while one of its addresses holds, with no server or uplink | Not yet checked independently |
| Carried files take a cut-off camp's writes out, and bring commits in | Held |
| A backup has every write acknowledged before it began; a damaged or foreign one is refused | Held |
| Damaged history is fetched again; damaged tentative writes are never dropped in silence | Held, with files flipped, zeroed, halved, emptied and deleted |
| A full disk gives 507, stores nothing of that write, serves reads, and resumes by itself | Held, also when full to the last byte, and through power cuts with 20 MiB left |
| An archived season leaves laptops and stays at voters; late writes are rejected, retries book nothing twice, and a laptop that slept loses no write | Held at 251f05bb |
| The data of earlier releases opens whole, and a cluster is [upgraded](../docs/upgrades.md) while crews go on booking | Not checked independently |
| The guide sets five machines up, and gets through each emergency | Held, with `--advertise` and without systemd |
| The command line's exit codes, `import`, `export` and `audit` | Held for codes 0, 2 to 7 and 9, and one sample of each format |
| The README's demo | Held |

## The largest backlog that settled within 60 s

| camp's backlog | bytes up / down | the link alone | settled in |
|-|-|-|-|
| 400,000 | 3.9 / 10.0 MB | 15.6 s | 17.9 s |
| 800,000 | 7.7 / 10.9 MB | 30.7 s | 34.8 s |
| 1,200,000 | 11.5 / 12.2 MB | 45.8 s | **62.8 s** |

One run each at 1fef5d6, with all 13 replicas on one 8-core VM, of which 6.5 to 7.4 cores were busy. Each camp had also missed a million commits, and writes went on.

```sh
emberlab bench settle --size small --camps 2 --history 200000 --rate 1000 --backlog 800000 --seed 1
```

## The independent check

[`check/run`](../check/README.md) records what clients send and get back while real replicas fail under load, and judges that against [a list of 90 promises](../check/PROMISES.md).
Both were written from the requirements and the documents by somebody who had not read the code. [The journal](independent-check.md) has its runs.

### The check of the second version

The second version was checked in two parts, by people who had not written it. Neither part is in the repository.

- **A recorded history.** Its load, recorder and judge were written from the documents alone. About 160 clients book, amend, cancel, retry and roam at 11 replicas, which are killed, paused, cut off, and given old or empty disks. On VMs they lose power.
  The judge catches all 35 lies that are planted in a record.
- **Aimed scripts.** Their author read the code and the limits, and built 139 checks on real processes that try for a wrong answer. They include release 0.1.0, a changed laptop that signs damaged writes, and archives.

Their first runs found 26 faults, nearly all in the new features. After the last mend somebody else repeated both. [Three aimed checks](fault-runs.md#the-second-version-checked) still failed then. What is left of them is among the [known issues](../README.md#known-issues).
P1 to P9 held in both records, but the judge raised 35 alarms of two kinds, where these documents had promised more than the product is meant to do. We corrected the documents.
Eighteen covered bookings were lost to their own retry at another site, which the design had not allowed for.

**Not tried on the second version:** five voters, full or damaged disks, wrong clocks, backups and carried files, a laptop that lies in the link protocol, and the web page. `emberlab torture`, the simulation and the end-to-end tests cover those, and are our own.

### The check of the first version

It was written from the documents alone, without reading the product's code, and has its own recorder, judge and copy of the booking rules. It is not in the repository.
Roaming crews, dispatchers and administrators recorded every request and answer, while tokens and a laptop were revoked, and replicas were killed, paused, cut off, wiped,
and given old, damaged or full disks and wrong clocks. On six machines they also lost power. Scripts tried what random load can't: the API line by line, enrolment, revocation,
changes of voters and hostile clients. The judges caught all 20 errors that we planted in their records.
The part that follows a truncating log once fell behind, so it was [replaced](checking-the-checks.md#a-log-that-passed-too-quickly), and a second person [reviewed that](checking-the-checks.md#after-ba85edf).
At ae0db0e, somebody who had written neither the product nor the check repeated all of it, and added the newest promises.
[The journal](fault-runs.md#the-check-again-with-signatures) lists the runs, and what earlier ones found.

**Not tried:** a changed program or an enrolled peer that is hostile, and so none of the limits that concern a thief's tricks; the 3-hourly check with a voter;
backlogs of long notes over short spells of uplink; a machine's real suspend; the web page beyond loading it, the systemd unit, and any system but Linux.
Five voters, voters that truncate their logs, TLS on the API, damaged files, the broken-off returns and the first reads after a start were tried only on one machine, so without power loss.
A lost majority was tried only as the guide has it, without load. No run had more than 39 replicas, or lasted over a few minutes.
For the rest there are only the project's own tests, where there are any.
