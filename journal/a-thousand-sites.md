# A thousand sites

**Decision.** A voter answers handshakes on a quarter of its cores, and turns newcomers away when it has 1,024 (`node/handshakes.go`). Only some lone replicas fetch a long log at a time (`replica/uplink.go`), and short backlogs wait for their turn once there are many (`replica/admit`).
[Its usual steps](no-step-walks-all-links.md) look at no link to a lone replica but their own.

**Figure.** All from stand-ins on `leo`, with three quarters of 3,000 writes a second from the trucks:

| | sites | measured | target |
|-|-|-|-|
| p99 to a final result at an office | 2,000 | 0.33 s in the best three runs, and up to 4.4 s as the rig ran later | 0.3 s |
| The same at a truck | 2,000 | 0.5 s in those three | |
| The primary's office is lost: the longest wait for a final result at a truck | 2,000 | 2.9 s in one run; the p99 was 1.3, 2.4 and 2.6 s in three | 5 s |
| All return from the dark: own results | 1,000; 2,000 | 27 s; **36 s** | 30 s |
| Then everything, over what the offices' uplinks need | 1,000; 2,000 | 1.23; **3.0** | 1.3 |
| A truck that has missed a million commits: its own results | | 0.4 to 0.6 s | 5 s |
| A truck's idle bytes, over TCP | 10; 200; 2,000 | **12.3; 12.4; 12.8 MB a day** | 9 MB |

**We would undo** the turns at the uplink if offices had routers that put the voters' own traffic first.

## The rig

`emberlab bench sites` runs three real voters and [stand-ins](the-stand-in-rig.md) for the trucks. They dial and choose voters with the real `Policy` and `Router`, so a storm of dials or a change of voter is the product's own.
A stand-in sees only which commits a frame has. One of them, the *witness*, decodes the log for all, and so each knows when its own results came. The model judges the whole log.

These runs had 12 cores of a shared machine whose load was 80 to 150. The voters took about 4.7 of them, and the rig 3.9. **The emulated links between the offices run in the rig's process,** so whatever holds that up also holds up commits.
The report's `generator_late_p99_ms` shows how late the rig ran. The links are TCP unless `--quic` is given.

The first run ran out of open files, since each link through a proxy takes three. A stand-in now dials into the emulated network directly.

## What stopped a return, in order

Each row adds to the one above. All sites are dark for 900,000 writes. These are single runs.

| | sites, and each office's Mbit/s | own results | everything; over the uplinks' floor | offices' p99 |
|-|-|-|-|-|
| As it was, but for the walks | 2,000, 1,000 | 12 trucks had them after 30 s; stopped at 65 s | | |
| Newcomers are turned away; every part of a handshake takes turns | 2,000, 1,000 | 90 s | 101 s; 2.1 | 24 s |
| Only the first answer takes turns; turns at the uplink; short backlogs wait | 2,000, 1,000 | about 60 s | about 80 s | 4 s |
| Stand-ins code their backlogs while dark | 1,000, 500 | 27 s | 52 s; 1.23 | 3.1 s |
| The same | 2,000, 1,000 | stopped at 80 s | | |
| At most 256 dials at a time | 2,000, 1,000 | 36 s | 133 s; 3.0 | |

**Handshakes pushed each other out.** At 1,024 the oldest gave way, which is right against strangers who hold connections open. But 2,000 trucks dial a voter every 200 ms, so each handshake was closed just before it ended, and its truck dialed again.
A newcomer is now turned away unless it comes from an address with fewer handshakes than another's, or the oldest is 4 s old. A site that is hung up on leaves that voter alone for about a second.

**Our first mend was a second collapse.** Handshakes took turns at a quarter of the cores between any two reads or writes. Each then queued five times behind all the others, and most ran out their 10 s: a voter did seven times the work that its links needed.
Now only the answer to the first message waits. That paces the rest, and a handshake that has cost anything goes on to its end.

**The log crowded out the commit group.** An uplink is shared by connection, and the primary's two to its followers stood beside 667 that each wanted 8 MB. Trucks' own results waited for everybody's download.
We weighed a setting for the uplink's rate, which operators would get wrong, and feeding nobody until all backlogs are in, which leaves the uplink idle and makes sites blame their voter after 20 s.
Instead 32 lone replicas have a turn, 8 more each second, and half as many whenever 512 writes wait for commits. The rest get a frame every 2 s, and their receipts. Camps never wait.

**A thousand trickles were a flood.** A sender may have 1,000 writes under way without room in the voter's window, and each truck had fewer. All senders together may now overdraw it by 4,000. We did not time this apart from the turns.

**The rig itself.** Two thousand stand-ins that code a backlog each, or shake hands, have the work of two thousand machines. The offices' links then fell silent for over 2.5 s, the voters lost each other, and trucks without a primary dialed all the more.
So stand-ins code their backlogs beforehand, and have at most 256 dials under way. With `--dialing 0`, 2,000 new keys had two links each after 5 to 8 s in eight runs. In one more, on a machine busier still, the voters lost each other for 45 s.
After that we let a voter's handshakes pass the sites' turns, and had it dial again at once when it is hung up on.

**All at one voter.** In the last run the machine's load was 130 to 150, and the rig ran 4.9 s late at p99. Each of the three voters lagged in turn during the return, and [sent all its sites away](sharing-the-sites.md). Some 1,300 trucks ended at one, and fetched the log through its uplink while the others' stood idle.
Nothing moved them back, since a voter that had lagged took no sites for two minutes, and sites that were catching up were not evened out. [Real trucks showed the same](a-thousand-real-trucks.md), and that entry has the mend. The 2,000 have not run again since.

## What a site costs

| sites | cores: the primary; a follower | a voter's memory; after the return | each office's uplink |
|-|-|-|-|
| 1,000 | 1.3 to 1.8; 1.0 to 1.3 | 0.4 GB; 1.5 GB | 100 Mbit/s |
| 2,000 | 1.7 to 1.9; 1.3 to 1.6 | 0.6 GB; 2.0 GB | 175 Mbit/s |
| 2,000 at two voters | 2.3; 1.9 | 0.8 GB | 245 Mbit/s |

In a profile of the primary with 2,000 sites, 0.28 cores sent frames, 0.25 decoded and checked the trucks' writes one by one, and 0.3 were under the lock. A stream's first write costs 3 ms more, by design. A site that has returned keeps 0.7 MB of coders' models for as long as its link lasts.

An idle truck's bytes don't grow with the sites. They are the heartbeats of two links, every 3 s each way, and [a camp's are the same](lone-replicas.md). Ten stand-ins on QUIC took 21 MB a day. Reaching 9 MB takes rarer heartbeats, and so a later notice of a lost voter.

**The uplink is the limit.** Every site gets the whole log, so 2,000 sites at 3,000 writes a second take 530 Mbit/s, and their return 16 GB. Only relays, or replicas that hold a part, would change that.

**The offices' p99** is 0.11 s with 30 sites, and its median hardly moves with 2,000. We suspected the beat, in which all links send at once, and spread their frames over 108 ms. In three pairs of runs the p99 was 0.65, 1.5 and 0.33 s without that, and 1.3, 1.3 and 0.49 with it, so we took it back.
In those runs it followed the rig's own lateness, which was 0.11, 0.78, 0.08, 0.45, 0.76 and 0.23 s at p99. So the rig is the limit that we could see, and the voters had cores to spare.

## A truck that has been away

Its receipts were sought from where its log ends, if it had sent even one write whose result it lacks. That read all that it had missed. The search now jumps to where the log stood when the link opened, once those earlier results are found.
We did not time that: the truck took about as long before and after, since the others' return had summed up the log's pages already. The test counts pages.

## A truck that has lost the primary

A camp's hub tries up to 64 other camps in its first second, and again every 10 s. If the offices go dark, 2,000 trucks would bring each of 58 camps 200 handshakes a second over its satellite link.
A lone replica tries one camp a second. After a camp that answers and has no way either, it waits 4 s, and then twice as long each time, up to a minute. That leaves each camp a handshake in two seconds.
It still comes to every camp. And a camp that answers searches quickly itself, and relays for the truck once it has found a way.

## What is left

- A return at 2,000 sites has not run with a processor for each truck, nor have that many links run by QUIC. A voter takes only 128 QUIC handshakes at a time, so most sites of a mass return keep to TCP for the life of their links.
- A voter's connection to another can still be turned away among the 1,024, since nothing is known of it by then.
- No receipt goes ahead of an archive, so a truck that has missed one waits for its base and the log.
- Nothing bounds the trucks that one camp relays for.
