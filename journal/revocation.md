# Rights and revocation, judged in the log's order

**Decision.** A write names its author, and the rules judge the author's rights at the commit. A revocation is one more write.
What a revoked laptop has committed before it stands, and the rest is recorded as rejected.

**Figure.** Naming authors took a write from 9.88 to 9.89 bytes on the uplink. Keeping the owners of bookings takes 1.7 bytes of memory a write, with 600 names.

**We would undo** the rule of the log's order if offices often had to revoke during an outage, since that also rejects the laptop's honest writes.

**What is gone.** Inquiries and credit gave way to [verified progress](four-rules.md#verified-progress). Commit 3a356a2 is the last that has them.

## The problem

Rights were checked once, by the replica that took a write. On real processes a crew cancelled another's booking: it booked under
that id where it was unknown, and cancelled "its own". To narrow that gap, replicas refused a crew's amend of a booking that they had
not heard of, against P6. And nothing could be revoked.

The cure is Bayou's own. A body names its author, the rules judge it at execution, and a revocation is one more write. Spreading,
truncation, catch-up and carried files then need no new code. The figures below are from a machine that was heavily loaded.

## What an author costs

An author is a name and up to 37 bytes, and one dictionary entry on a far link. `settle --size small --history 300000`, one run each:

| | Bytes a write, up | Down | Seconds, with 30 of 32 cores busy |
|-|-|-|-|
| A name (b3bda17) | 9.88 | 9.28 | 21.9 |
| An author (092f2c1) | 9.89 | 9.21 | 20.8 |

The lab has one token. A further one costs a link about 15 bytes, once; that is counted, not measured.

## Where the owner is kept

| Option | Cost | |
|-|-|-|
| Read the booking's entry from the disk | no memory | Not built: the rules would wait for a disk. |
| A 16-bit hash of the name | 2 bytes | Not built: a camp server can issue names until one collides. |
| One owner for each page of 32 ids, with exceptions | depends on the ids | Not built: with UUIDs every booking is an exception. |
| 16-bit numbers beside the records, and a list for those that overflow | 2 bytes | Built. It was dropped before it was merged, when records became packed rows. |
| A number in the packed row | below | Chosen. It is exact, and has no overflow to handle. |

`BenchmarkApply` (2,222,070 writes), with its authors' names varied:

| | Heap | A write |
|-|-|-|
| No owners (bf7b9f6) | 60.2 MB | |
| One name (30f4808) | 60.6 MB | +0.2 bytes |
| 600 names | 64.0 MB | +1.7 bytes |
| 100,000 names, with their text | 76.4 MB | +7.3 bytes |

With 600 names, applying a write took 1.6 to 1.9 µs against 1.3 to 1.6, in four runs each. A profile puts 4.5% in setting the owner; we
have not accounted for the rest. Executing one took 4.7 to 5.7 µs, and 5.0 to 5.7 with 1,000 revocations in the state.

## A cancel ahead of its booking

We first saw only two cases, one's own booking and another's. But a cancel may commit before its booking, when nobody can say whose
that is. To honour it lets a crew doom predictable ids, and to reject it fails the crew that booked on one laptop and cancelled on the
next. So the id remembers which crews have cancelled it, and only their booking is rejected. One name is not enough, or a vandal's
cancel would displace the real one. The set is stored as an owner with several names, so undo and the layer needed nothing new.

## Which of a revoked laptop's writes stand

These were weighed, and only the last was built.

- **Those stamped before the revocation.** The thief chooses his stamps.
- **Those up to a sequence number that the revocation names.** That is fair to a cut-off camp only if the administrator can see its
  streams, and one who can see them can revoke there.
- **None: drop them.** An acknowledged write would vanish, and writes that follow it would wait for ever.
- **Those that commit before it.** The rest are recorded as rejected. It is one line, the same everywhere, that no later write moves.
  Its price is that an office which revokes during a cut rejects the laptop's honest writes too.

## Who is let in meanwhile

The tentative view could say who is revoked, but it is in stamp order: a thief with an administrator's token would backdate a revocation
of his revoker, and be let back in. A laptop also builds that view only when somebody looks. So doors follow a cruder rule: *every*
revocation that might yet commit closes one. Voters are exempt until it is final, or a revocation could bar the way to its own verdict.

We weighed letting a revoked administrator still revoke the revoker, which would make a duel's result independent of order. But then a final
revocation would not be the end of a token. So the first to commit wins. That need not be the earlier stamp, as the first version of our test
assumed: the later write had waited on a link from before the cut, and reached the primary alone. The test now leaves no such link.

## Telling a revoked server's laptops

Voters turn a revoked server away before it has the revocation, so its laptops saw only a camp that was cut off. They found out when a random visit reached a voter: in 3 to 60 s
over 16 trials, with no bound. Under a stolen server that says that all is well they are never out of touch, and so never visited anybody.

| Option | |
|-|-|
| A server that is turned away drops its laptops | Weighed. It needs the thief's help. |
| Discredit a server by way of which nothing commits, as we do a laptop | Weighed. A stolen laptop can stall an honest server with a flood, and all sixteen would then take the satellite. |
| Visit a voter first | Weighed. A link to a voter at once becomes the way up, so each false alarm would send the backlog a second time. |
| Voters sign a pulse, which servers pass on | Weighed. It would bound an idle laptop's ignorance by a minute, but a thief can hoard pulses or have an accomplice fetch them. |
| **Ask a voter, on a connection that is good for nothing else** | Built, and since replaced by [verified progress](four-rules.md#verified-progress). A false alarm moves no traffic, so the reasons to ask can be crude. |

An inquiry takes 2,030 bytes up and 1,973 down, without packets' headers; nearly all is the handshake. That sets the period for an idle laptop: sixteen that ask every
3 hours add 6 B/s to a link that has 14 to spare under real TCP. They come in bursts, so an idle half minute that holds one is over 200 B/s.

With a server that lies, a laptop's write committed, or its status said `revoked`, in tests that took 23 s in all; without inquiries neither happened in a minute.
With an honest one that was revoked during a cut, all four laptops had committed a write 0.7 to 13.9 s after the link returned, in six runs on a busy machine; without inquiries, 0.8 to 32.5 s.

What is left: a server's word on addresses is fact, so a thief can hide the voters. Laptops would have to keep addresses that only a voter's signature can change.

### Voters that are of no use

With two of three voters revoked but not removed, the independent check saw a laptop [take over 40 s](fault-runs.md#after-the-last-fixes). We repeated that step 32 times with debug logs. The three slow trials took 28.6, 38.8 and 41.1 s,
and each had asked both revoked voters first; none of the others had asked either. A revoked voter is to be believed while it is in the roster, but only voters tell of the roster, and this laptop had met none.
So it refused each after the handshake, within milliseconds, and then waited its usual 10 to 20 s. A voter that was simply down would have cost the same.

| Option | |
|-|-|
| Skip voters that are known to be revoked | Weighed; it was our first guess. A revocation names a key, and a laptop that has never met the voter knows only its name. |
| Let servers pass the roster on | Weighed. A stolen one could seat a stolen voter, at an epoch that nobody can outbid. |
| Ask all voters at once | Weighed. Each false alarm would cost a camp five handshakes a laptop. |
| **After a failure ask the next at once, until each has had its turn** | Built. Rounds stay 10 to 20 s apart, and an inquiry that is answered costs what it did. |

In 32 more trials, on a busy machine, the median was 6.6 s and the slowest 8.6 s. A silent voter still costs its timeout.

## What a stolen voter has vouched for

A voter that has lost the primary passes others' writes on under its own signature. So its key and any laptop were enough to write as an administrator, even after its revocation. The
trouble with refusing that signature is that an honest relay may have no other for a write, and takes no second copy of what it holds.

| Option | |
|-|-|
| Refuse it from everybody | Weighed. Behind a camp server that holds such a write, that stream would never commit again. |
| Take the write, and have the rules reject it | Weighed. It would still use up its place in an honest stream, and the real write would vanish. |
| Relays drop such writes and fetch them again | Weighed. It is the whole cure, but nothing else ever leaves the tail uncommitted, and every view and link relies on that. |
| Voters keep the origins' proofs | Weighed. They are sent one signature for each stream in a message, which is what keeps the upload [small](signed-writes.md). |
| **Refuse it from laptops, once it is revoked with `issued`** | Built. An origin already turns from a laptop by way of which its writes don't commit. |

In `TestHonestWriteGetsRoundARelayThatHasItFromAStolenVoter` the origin does so, and the test took 24 s in three runs, of which 20 are the relay's credit. A voter that was only lost is revoked
without `issued`, and then nothing is refused. The hole stays open through a camp server that is stolen too, or has not heard.

## Finding the key

A revocation names a key, since a name must be usable again and a time would rest on clocks. Keys could travel with members' addresses,
but a thief would then give another's as his own. A replica lists only keys that it saw in a handshake or certified, and the log has
the key behind each write. "A name's tokens so far" does rest on clocks: tokens are issued offline, so nobody has a list of them.
