# A thief at the seams

**Decision.** We read the defences together as a thief would, and keep a lying laptop in the simulation (`emberlab sim --thief`).
A replica that holds only another's tentative copy of a write takes its own before it acknowledges a retry.

**Figure.** Reading found seven faults, none of which broke a signature. Of twelve defences that we switched off in turn, the simulation noticed ten.

**We would undo** a defence when a more general rule covers it, as has happened to several here.

**What is gone.** Allowances for parked writes, discrediting and inquiries gave way to [four rules](four-rules.md). Commit 3a356a2 is the last that has them. The attacks are still tested.

## The problem

Signed commits, signed writes and revocation were built side by side, and each passed its own tests. We then read them together as a
thief would. That found seven faults, each shown by a test that failed first; [bugs](bugs/README.md) lists them. None broke a signature. Two came of
one freedom that signatures leave: an origin can sign two versions of its stream, and honest replicas then hold pieces of both.

Nothing here was measured for speed. Options that lost were weighed, and not built.

## A retry that rested on the thief's copy

A replica that already held a client's write acknowledged the retry, and stored nothing. But the first try may have gone to a thief. He passes it
on, gives no answer, lets a neighbour acknowledge the retry, and has another write committed under the same name. The acknowledged write was then nowhere.

| Option | |
|-|-|
| Make the write again when its twin commits | That takes the client's token, so a warrant and a spare copy would have to be kept on disk for each such retry. |
| Answer only once the copy has committed | A cut-off camp could not answer. |
| **Take a copy of one's own, unless the one at hand was accepted here** | Built. Such a retry now adds a `duplicate` to the log, as one always did when it outran the first copy. |

## A voter's key after its revocation

Old ranges need its seals for ever, so the question is which are new. Putting the commit number of each removal in the roster would be exact, but changes
the commit group. The log has a line already: the revocation's own commit. The command revokes only a voter that has been removed, so that key sealed nothing
later. The API allows the other order, and a revoked primary then goes on sealing; so later seals are refused only from laptops, and no camp with a server can get stuck.

We found no such line for tentative writes. A voter that has lost the primary signs others' writes, and relays keep only that signature. Refusing it would block those honest
streams wherever such a relay is the way out. We left it at first, and [later](revocation.md#what-a-stolen-voter-has-vouched-for) drew the same line as for seals.

## Parked writes that follow nothing

A replica that holds a parked write sends voters nothing, until it has been in touch for 30 s. Each new one began that wait again at the next return, and so did a restart. We set out to bound
that, and wrote the first test of it with real processes. The camp's write was still tentative after a minute: once the wait was over, the parked write itself went to the voter, which ends the link for that.

| Option | |
|-|-|
| One allowance for all parked writes | The thief would use it up, and honest replicas that lose their history would have no protection left. |
| Delete those that have outlasted the wait | The verdict rests on a server's word. A wrong one would destroy an acknowledged write. |
| Judge each write by its age | He fills the gap after 29 s, and parks another. |
| **An allowance for each origin, which is never refilled** | Built. Streams are free, but keys are not. Only time in which no commit is missing counts, so a long catch-up costs an honest origin nothing. |

**"Never" was wrong.** A relay that withholds an honest write leaves a gap that looks like the origin's own, so a thief could have any neighbour marked as a defaulter for good. So could a suspend of 30 s,
which was charged to the origin. Tests showed both. They also showed the harm: when such an origin's write was later parked for good reason, later writes could overtake it, and `retire` would not wait for what might be its last copy.

| Option | |
|-|-|
| Charge whoever handed the write over | Weighed. Honest replicas relay parked writes, so the blame would only move to another of them. |
| Mark an origin for good only if it handed the write over itself | Weighed. An honest one with an old disk can be fed its own write, and passes it on. |
| Acquit an origin as soon as its gap is filled | Weighed. A thief would delay every return again. |
| **Every 10 minutes, acquit those with nothing left parked** | Built. A thief can cost 30 s in each 10 minutes, which he could already do with a flood. |

`retire` now passes over a write only while a server says that no commit is missing. Pauses are left out once, in `Tick`. Looking for other users of elapsed time, we found that a start counted its loading as a search for peers.

## Left as they were

- **A ceiling on revocations.** A stolen administrator's token would fill one ceiling for all. One for each name would work, but is a new rule for the state, the layer and both
  models, against a thief who can shut out every laptop anyway.
- **"Another machine has a copy."** A proof of holding shows nothing, since a thief can delete his copy afterward. Asking for two laptops' word would leave a camp of two warned for ever.
- **A write passed on without those that its origin had seen.** To stop that, each run would have to name them, and the budget is a byte a write.

## A thief in the simulation

Scripted tests try only the lies that somebody thought of. So `emberlab sim --thief` adds a laptop to each camp of a seed, and steals one. Its replica runs as ever, but all that
it sends passes through a random subset of 15 tricks (`sim/tricks.go`): false Hellos, Statuses, Haves and rumours; withheld, reordered and replayed messages; forged writes; altered
blocks, and blocks of his own making; and writes of his own, with twins, gaps, wild stamps and others' ids. He keeps to one false Status for seconds or for good, dials anybody, and swallows
clients' requests. All the usual faults go on. In one seed of three his camp's server then dies, and in one of four he is revoked. He never stops lying.

It is a mode of its own, so that the other seeds stay as strict; the first 100 gave the same hashes before and after. Only here do authors name the replica that accepted their write.
The checks allow him what [spec/threats.md](../spec/threats.md#what-a-thief-can-do) does:

| | with a thief |
|-|-|
| P1 | Also, no acknowledgement may rest on a tentative write of his. |
| P2 | Any one of his twins may commit, or none. A write may commit before one that its origin held only if he relayed it, or the other is his, was parked by him, or has a stamp over 2^62 and no lower. |
| P7 | 130 s in place of 60. A laptop may lag if it has no server, no write waiting, him for its parent and no link to an honest neighbour that is ahead. |
| a cut-off camp | Its views may differ, but all must serve reads, and hold the same commits and honest writes. |
| protocol | Honest replicas may refuse only his messages, and each other's notices for his writes. No alarm. |

**What it found.** Half of the first 200 seeds failed, because a bogus parked write was in the end offered to a voter, which hung up. After that, 4 of about 3,400 seeds failed P7, and all by rumours: a server
took a laptop for its hub, or its dials to the voters were spoilt. We had thought of rumours as harmless extra addresses. [Bugs](bugs/README.md) lists these, and three more that came of reading.
No seed lost a write, forged one or forked a log.

**It also showed a promise to be false.** 12 of 400 seeds broke the order between honest writes; of ten that we looked into, nine had a stamp near the top. A clock follows others only up to 2^62 past its own wall,
so one that is slow can't follow one that is fast. Any ceiling has an edge that a thief can push honest stamps over. One that rises with the number of writes held would shorten the effect,
but not end it; that was weighed, and not built. He can already have an amend commit before its booking, so we corrected the document.

**Can it fail?** Twelve defences were switched off, one at a time, with 300 seeds each.

| switched off | failing seeds, by check |
|-|-|
| the signature of a seal | protocol 28, P3 19 |
| a seal's hash of the bodies | protocol 40, P7 11, P3 7 |
| only whole ranges are trimmed | **survived** |
| the signature of a write | P2 5, P3 4 |
| the warrant | P2 23 |
| only a voter's Hello shows a fork | protocol 67 |
| a retry takes a copy of its own | P1 97 |
| a twin that doesn't fit stops only its stream | protocol 10 |
| discrediting | P7 6 |
| the 10 s for which a laptop may hold reads back | **survived** |
| a laptop's records are only rumours | P7 3 |
| no rumour raises a rank | P7 1 |

One more seed failed P2 in these runs, through a mistake of ours: it had cloned the stolen laptop, and held the copy to be honest though the thief's lies had left gaps in its tail. For a while that laptop was not cloned.
It is again: what the copy holds [counts as relayed by him](checking-the-checks.md#the-thief-and-the-prelude).

At 60422fe, 4,000 seeds from 10,001 all passed, in 8.5 minutes on six busy cores. The slowest settled in 82 s. With that correction, at 8acc65a, 2,500 more passed, and 12 with `--replicas 60`.

So it is good at safety and weak at delays: a lie must last, and meet the right fault, to be seen in 130 s. It sends no malformed bytes or carried files, and its signatures are stand-ins.

### An old roster

At 19a6b1d, 4,000 seeds from 12,000,001 passed. With the stricter checks of cbfa070, one of 4,000 from 14,000,001 broke P7: 14,003,495, which fails at both commits. The server was dead, the thief was the hub,
and the others had discredited him. But only voters tell of the roster, and theirs was from before its one voter had been replaced under the same name. Every 3 s a laptop reached the new voter, took it for the old one,
and hung up before the new roster could come, since it still seemed to have a way through the thief. Writing the test showed a second case: had the new voter had another name, nobody would have dialled it.

Since 9bb89a7 such a link is heard out, and a hub whose way is a discredited laptop also tries the voters that are not in its roster.
The same 4,000 seeds now pass, the slowest in 90 s, as do 2,000 without a thief. A laptop that has heard of no present voter, and has no server, still depends on the thief.

### One way to doubt a hub

By now three rules stood beside the inquiry. `doubtHub` dials a voter when the hub says that it has no way out, `doubtRoster` tries voters that the roster lacks, and `hubDefaults` discredits a hub that doesn't bring
commits that a server has told of. The last had a hole. It forgot the server's word along with the first hub, lest a stolen server's boast cost one after another, and so a second liar escaped.
We hoped that an answer with the voter's commit and roster could replace all three.

| Option | |
|-|-|
| The answer replaces all three | Weighed, rule by rule, and not built. `hubDefaults` would stay, since an honest hub needs time to deliver. In place of `doubtHub`, inquiries could not back off under a laptop, and each would be followed by a second handshake. In place of `doubtRoster`, a laptop would wait out every dead voter before it reached a new one. Two functions of eight lines would go, and more than that would come. |
| Keep a server's word until it is made good | Weighed. One boast would send every laptop of a camp to the satellite. |
| Inquire more often when no commits come | Weighed. That is just when the link is idle, and it has 12 B/s to spare: enough for sixteen laptops to ask every 90 minutes. |
| **The answer states the voter's commit, and a laptop asks once it has discredited a hub** | Built. A boast still costs one hub, and a voter's word then convicts or clears the next. |

The inquiry that every laptop makes each 3 hours now also bounds how long a thief can keep it on old results, which nothing did before. No inquiry was added to an idle, honest camp.
After this, 4,000 seeds with a thief passed, 2,000 from 14,002,001 and 2,000 from 15,000,001. The slowest settled in 81 s.

At first a laptop asked after every hub that it discredited. But an honest hub is silent too while [a range of long notes](uneven-traffic.md) crosses a `thin` link, and each new hub fetched the same range beside it.
In a camp of ten laptops with no server, all ten ended up on the uplink. Now it asks only after the first, so two liars are still found out, and a third waits for the next inquiry.
