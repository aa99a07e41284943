# What a commit costs the voters

**Decision.** The draft only decides and applies. It decodes 16 requests ahead, and fetches what they name. Hashing, sealing and coding have other lanes, and a voter that follows decodes a proposal before it commits.
A write that waits for its commit is still answered tentatively first.

**Figure.** The draft takes 6.5 µs a write on a crowded machine, where the floor is 4.5 to 8. **`bench ceiling` has not been shown to reach 100,000 a second.** At that rate a voter's lock has 1.6 s of work for each second, on that machine.

**We would undo** the tentative answer if that rate were needed from offices' own clients. That takes a new rule for the list of changes.

## The draft

We decided 495,000 recorded writes again, two builds side by side, at a load near 70. The digests were equal. These are µs of processor time.

| | usual | bad day |
|-|-|-|
| hashing bodies and the chain, now on another lane | 0.4 | 0.5 |
| deciding and applying | 8.2 | 9.6 |
| the same with `Rules.Expect` | 6.5 | 7.7 |

Most of what went was waiting for calendars and rows. What is left is flat: applying 1.6, notices 1.3, the operations 1.1, and decoding and fetching 0.6 each. Fetching the write's own record too gained nothing that stood out from the noise.

The primary still applies each result twice, to the draft and to the log. The second takes 2 µs, and is not on the draft's core. To hand the log a fork of the draft in its place would copy some hundreds of calendars for each block. We did not build that.

## The lock

One voter in one process took 100,000 writes from its own clients, in batches of 100 that waited for their commits, and 200,000 from others. That stands for 3 s at the target.

| | processor seconds |
|-|-|
| accepting, with the tentative answer | 1.74 |
| applying all commits | 0.95 |
| giving final results | 0.66 |
| replaying its own tail | 0.57 |
| putting its own commits on top of a pinned view | 0.41 |
| receiving the others' writes | 0.27 |
| all | 4.86 |

A final result is since worded from the client's own request, which was 0.35 of that row. Over half of the rest is for an answer that the client is never given.
But a copy that records no answer makes a change that its owner must acknowledge, so to leave it out would alter what users see.

On real processes, a quarter of a starved voter's lock went on the order of edits. We think that is because the benchmark's twelve sessions each have many requests open, so that one edit has many lines.
A full node of a row's tree is now passed without a copy. We have not timed that by itself.

## A steady 3,000 a second

With two camps of 17 that each wrote 75 times a second, a laptop took 0.051 cores and a server 0.16, while profiled on a crowded machine. At the laptop, applying and replaying were 23% each,
collecting about 20%, and signatures and system calls 8% each. So we went for what is paid at each waking:

- Camps get commits every 140 ms, not 60. `BenchmarkFollow` takes 0.028 cores at 60 ms and 0.017 at 200. A hub could instead hold blocks for the laptops that wait for none, but a client that moved between laptops would then be answered `pending` more often.
- A small heap may gather 12 MB of garbage at a laptop, 32 at a server and 256 at a voter. A laptop with 2 million bookings had that much already.

We ran builds from before and after side by side, once, with two such camps each. They also differ in other work on the view and the tables, so this is not the gain of those two changes alone.

| | before | after |
|-|-|-|
| commits a second, of 3,000 offered | 1,313 | 2,991 |
| the median laptop's cores | 0.064 | 0.045 |
| its peak, MB | 71 | 81 |
| a server's cores | 0.16 | 0.14 |

At that crowded price 560 laptops and 35 servers take 30 cores, before the voters and the load. **So we don't expect 600 replicas to fit 32 cores with room to spare, and have not tried them.**

Signatures are checked as before:

| | why not |
|-|-|
| multiples of each busy key, worked out once (0d9ca1e3) | 37 µs against 60 with warm caches is too little for cryptography of our own |
| checking in batches | it accepts some signatures that a single check refuses, so a thief could show a camp writes that no voter takes |
| only each stream's last in a message | an estimated 1.6 cores of 32. A relay could then hold a bad signature in the middle, and would have to check and hold back wherever it ends a message |
