# Signing tentative writes for under a byte each

**Decision.** Each stream of writes is chained by a hash, and its replica signs every request.
A voter is sent only the last signature of each stream in a message, since that covers all before it.

**Figure.** That adds 0.22 to 0.61 bytes to each write of a backlog on the uplink. Sending every signature would add 73.

**We would undo** it if large backlogs often had to pass between camps, where every signature is still sent.

## The problem

Only the replica that accepted a write looked at its token, and every other believed it. With a laptop's key we
had cancelled a booking as `admin`. A relay could also alter what it passed on, or send writes under another's stream, which
displaced the real ones although they had been acknowledged.

A signature is 64 bytes, and a returning camp sends a write in 10. Nor can the origin sign in bulk. Crews write one at a time,
each write leaves its laptop within milliseconds, and the laptop may be gone when the link returns. So there is a signature
for every write, and the question is how few of them must cross the satellite.

## Options

Only the last was built. The others were weighed on paper.

| | Why not |
|-|-|
| Send every signature | Eight times the upload, and 16 s of the voter's CPU for 200,000 writes. We have those figures because relays still do this. |
| Forward signed bundles in the order of arrival | It loses the tentative order, which is what makes a write commit after those that its origin had seen. |
| A Merkle tree for each stream | An estimated 0.5 to 2 bytes a write of proofs. |
| Sign now and then, and stage unverified writes at the receiver | It leaves relays with writes that they can't prove. |
| **Chain each stream by hash, and sign every run. Send a voter only the last signature of each stream in a message.** | |

A signature on a chain covers all that came before it. The writes of one request share a stamp, so nothing sorts between them, and
a message in the tentative order can end after any run: every stream in it then ends on a signature. A relay needs them
all, because it can't know where its own messages will end. A voter needs none once it has checked, since other voters believe it.

## What it costs

Measured in one process at 12b16de, on a busy machine, with one write to a run. Times are CPU time.

| Bytes more for each write | 6 streams | 17 streams |
|-|-|-|
| To a voter, 2,048 in a message | 0.22 | 0.61 |
| The same, once for each link: papers and the first signatures, in all | 2,192 | 5,238 |
| To a voter, one in a message | 75 | 75 |
| To any other replica, or in a carried file | 73 | 73 |
| Between voters | 0 | 0 |

| 200,000 writes | |
|-|-|
| Accepting them at a laptop, under its lock | 30 µs each; 0.6 µs in batches of 256 |
| Accepting them at a voter | 0.01 µs each |
| Passing them on, for each link | 0.09 s |
| Checking them at a voter, outside its lock | 0.25 s |
| At a laptop, from its own camp's server, while it believed that | 0.11 s |
| At a camp's server, or a laptop that has none | 16 s, as they come; a backlog on half the cores |
| A laptop's memory | 22 MB more |
| Its disk | 21 MB more |
| Loading them at a start, which verifies nothing | 0.20 s, against 0.24 s without proofs: no difference that we can see |

Then `emberlab bench --size small --history 300000`, on a machine that other work kept busy, and unevenly so:

| | Before, 30f4808 | After, 12b16de |
|-|-|-|
| `settle`, two runs each: bytes a write, up | 9.82, 9.84 | 10.25, 10.13 |
| the time that the link needs for them | 7.9 s, 7.9 s | 8.3 s, 8.2 s |
| the time to settle, which shows only how busy the machine was | 11.2 s, 19.9 s | 18.0 s, 12.8 s |
| `restart` with 200,000 tentative writes: until it takes writes, and serves reads | 0.44 s, 1.47 s | 0.56 s, 1.54 s |
| its CPU, memory and disk | 2.3 s, 238 MB, 29 MB | 2.4 s, 293 MB, 50 MB |
| `surge`: cores for each replica, and for the primary | 0.238, 0.454 | 0.251, 0.465 |
| acknowledgements at the median and 99th percentile | 1.3 ms, 13 ms | 1.8 ms, 26 ms |
| the same after the primary's kill | 1.2 ms, 4.5 ms | 1.3 ms, 14 ms |
| busy cores of the machine's 32 meanwhile | 13 | 21 |

So bytes rose by 3 to 4%, and a restarted laptop's memory by more than twice what its proofs take. The acknowledgements need
a quiet machine: these runs can't tell 30 µs from the other work.

The bad case is a backlog between two camps that have both lost the primary, or from a voter that has: 83 bytes a write for 10.
We found no simple way round that. A relay that got thinned writes from two sides would have no place at which to end a message.

## Smaller choices

**A stream is derived slowly.** It is 64 bits of a hash of the origin's key and a nonce, and more would cost bytes in every
session token and row. A thief who tries nonces hits one of 600 live streams after 2^55 tries, which is weeks of one graphics card by
our estimate. With 4,096 rounds of PBKDF2 it is 2^68 blocks of SHA-256, and costs us 0.9 ms for each set of papers on a link. A short nonce
would also have bounded the thief, but one short enough to matter would now and then repeat on an honest laptop.

**A token has a key of its own.** A receiver must know that the origin was shown the token, but a token that travelled with
its writes would be every relay's. So only its public part travels, with a warrant that its key has signed for one stream.

**A bad write bars its stream from the link, and the link goes on.** The plain choice is to end the link, as for any bad message. That is
safe only if whatever one honest replica accepts, the next accepts too, and an origin that signs two versions of its stream breaks
that: the next write of one can be stamped before the last of the other. The honest link would end at that write after every dial, with a whole camp behind it.
`TestStolenLaptopBlocksNoOtherStream` fails when we put the error back. A voter instead raises the stamp, as it has no more use for the signature.

**A laptop believed its own camp's server,** until [that proved unsafe](bugs/stolen-server-wedged-its-laptops.md). Otherwise sixteen laptops would each spend those 16 s. We first meant to limit that to origins
of the server's site. But that would spare a camp whose server is stolen very little, since that server can enrol any laptop there.

## What we got wrong

- The first sketch sent the chain's value before each stream's writes in every message, at 32 bytes. Both ends of a link know it already, unless the chain is broken.
- A voter that signs in the origin's stead must not begin its chain where the origin does. A relay could join the two, and then owe warrants that it never saw.
- Two older rules assumed honest origins. One write with the highest stamp pinned every clock there, so that names alone ordered writes. One parked write that
  followed nothing delayed every return of its camp by 30 s, and made voters refuse all its carried files.

All three were found by reading, before they ran. The simulation runs the signer and the checker on every link, with a hash for
a signature, and fails if an honest replica refuses anything. It has no dishonest replica.
