# The mass returns of 0.4.0

## The questions for more machines

1. **Where do an urgent booking, a commit and an office's write wait when 58 real camps lose an office?** The stand-ins make no urgent bookings and apply nothing, and one machine has too few cores for more than a few real camps. One traced run on 64 machines is to tell.
2. **Do 58 camps settle in 30 s** on the release's code, in each of three runs on new seeds? What does a camp that stayed wait meanwhile?
3. **Do 991 replicas,** with 16 laptops and 8 cores in each camp? Do the requirements' 600, on the same machines?
4. **Do a thousand real trucks** meet their targets, now that [two causes](a-thousand-real-trucks.md) are mended?

## The traced run

One machine didn't show the waits. Four real camps that lost an office had no urgent booking over 3.5 s, and the stand-ins make none.
So 58 camps ran once [as before](where-the-time-goes.md#the-method), on the code of 7dbed3d3, with seed 9401, profiles and no model. That build logged each express copy at each hop, and four times a second each voter's queues and the time under its lock. Six camps made an urgent booking each second, in place of one.

They settled in 27.9 s. The post had gone to the one voter of the third office by then, so only that voter was lost, and 0.9 s late. Of the four survivors, one had 2.5 of its 8 cores withheld.

### Urgent bookings

We suspected the bookings that are sent as the large camp's voter is lost. **That was wrong.** Every express copy that we followed had committed within a second. Of 186 bookings, 13 took over 3 s, for these reasons:

| | how many | they took | now |
|-|-|-|-|
| It was made as the link returned, which takes 2 s to open. | 1 | 3.0 s | As it was. |
| **The camp's standby was lost.** A source sends no receipts once the log is [less than 6 s behind](end-of-a-return.md), so the result came with the log. | 6 | 3.0 to 5.2 s | The source sends an express copy's receipt too. |
| **The express copy was declined, behind 20,000 writes.** The ordinary copy committed after 1.8 to 5.6 s. For the same reason, its result then took up to 5.1 s more. | 4 | 3.3 to 10.2 s | Its stream's receipts go ahead, up to that write. |
| **It was answered `queued`, behind 20,000 writes.** Only a decline told the voters that somebody was waiting, so this backlog took its turn with all others. | 1 | 19.2 s | A voter reads ahead, and so finds the write in its queue. It then treats it as declined. |
| It was declined, behind 200,000 writes. | 1 | 20.7 s | Not mended. |

**The benchmark had hidden the cause.** It asked a voter for the committed request, to see which copy that was, and took an error for "the express copy". A voter keeps 200,000 requests, which are three seconds of a flood. So two of the five declined bookings were reported as having gone ahead. The earlier runs' "15.9 s, not queued" was probably such a one, but their reports are gone.
The benchmark now goes by its audit of the log, and lists each booking. Its question had also cost the voter that it asked 5 to 12% of its lock's time in this run, which had six times as many.

The mends are in 5bd8d56f. We didn't send all of such a camp's receipts, which for the large camp are 2 MB and the work that the 6 s rule saves. Nor did we add a field to say "queued": the ordinary copy of a book or an amend has a mark already. A queued cancel or release has none, and still waits like any other write.

In the test of the scheduler, two other camps now get 5,120 writes in while 8,192 clear the way for an urgent one. Before, they got 16,384. We tried to time the mends on one machine, with six real camps. Its load was over 130 and the generator ran 10 s late, so we stopped after one run of each build, and both are void.

**The large camp's limit** is its voter's share. Weights count only within one voter's window, so the camp got about 13,000 of the primary's 60,000 commits a second. A window that grew at the others' cost might bring the 20 s to 7, and the camp's uplink needs 8.5 s from the start of the return in any case.
We left that. With an urgent write at every voter, all windows would grow and every office would wait, and one stolen laptop could take most of the primary. Only [not waiting](urgent-books-take-what-is-free.md) can meet 3 s: rules that skip the units which the backlog breaks would spare three in four of these bookings, and need a new rules level.

### The dip after the loss

The voters made 16,000, 57,000, 39,000 and 48,000 commits in the four seconds from the loss, and 63,000 a second after that. So it cost 1.5 s.

- **0.7 s are the election.** The others noticed the silence after 0.5 s, and had a primary 0.16 s later.
- **The rest is the new primary's processor.** Its draft had writes waiting nearly throughout, and no window or link held it up. Its machine had 6.8 of 8 cores busy, against 5.3 later.
- **Coding the log for camps took it 0.9 to 1.2 cores** in those seconds, and 0.2 to 0.25 afterwards. The other survivors showed the same. Camps reach the end of what was [coded ahead](coding-the-log-once.md#coding-ahead) at about the tenth second, and then want the flood's commits at twice the rate at which those were made. We take it that the lost voter's camps add to that, since one that comes in the middle of a span begins its own.

To hold that coding back at a primary would gain half a second at most, and delay its camps' downloads. We left it. More cores at the offices would lift it.

### The offices' p99

It was 4.4 s over the whole return. By the second in which a booking was due:

| seconds | p99 | why |
|-|-|-|
| 6 to 9, and 12 to 16 | 0.45 to 0.8 s | Nothing is wrong. About 9,000 writes are ahead in the draft, which is 0.15 s, and a follower applies in runs. |
| 10 and 11 | 1.6 and 1.2 s | The election, and the writes that gathered in it. |
| 1 to 5, and 17 to 26 | 1.1 to 5.4 s | **One voter lagged** by up to 165 proposals, while its host withheld up to 3.9 cores. Its lock was busy all of the time by the clock: about half for clients, and the rest for applying. In the second spell it also had the lost voter's clients. |

The election alone touches over 2% of a return's bookings, so the p99 can't be 0.5 s while an office is lost in it. The lagging voter had no camps left to shed. In its profile, applying took 40% of the lock's processor time, accepting writes 20% and replaying them 15%.
[As before](a-slow-survivor.md#what-stands-in-the-way), only answering clients on another thread than that which applies would lift that, or sending a lagging voter's clients elsewhere. Neither is a small change.

## Choosing the machines

We fixed this before the runs. A few more machines are started than are needed. Each measures the time that its host withholds, for 8 s with every core busy and for 8 s with each core sleeping often. Those with the least are kept, for all runs of that set. No run is dropped or repeated.
