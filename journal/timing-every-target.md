# A lab that can time every target

**Decision.** Everything new in the benchmarks is an option or a further field. The usual traffic, its set-up and the old definitions stay as they were, and a checksum in a test pins the requests.
`--quick` shortens the set-up, but is off, because it changes the bytes that are timed.

**Figure.** The generator offered 146,000 writes a second on 1.7 cores. In a return of `small` it takes 1.0 to 1.3 cores, links included, where the replicas take about 9.

**We would undo** the default of `--quick` if quiet runs showed the same bytes with and without it.

All runs here were single, of the product at 2e7a3339, on 32 cores whose load was between 50 and 107. Trust their bytes and counts, and not their times.

## The bad fire day

On a bad day nearly all bookings stand, are for tomorrow and go anywhere. Those can't all hold at the benchmark's size: one day of the fleet has room for about 36,000 bookings, and a return has 1.2 million writes.
With one fixed day, 41% of the first 54,000 bookings were already rejected. So there are two mixes. In `bad-day`, tomorrow moves on with every 12,000 writes on both sides of the cut, and 9.8% are rejected. In `one-day` it never moves.

We aimed at 31 bytes a write on the uplink, and kept the harder of two tries.

| | notes | several needs | searches from a position | bytes a write, up / down |
|-|-|-|-|-|
| usual | 25% | 5% | 5% | 11.7 / 11.5 |
| first try | 70% | 15% | 50% | 25.8 / 21.9 |
| `bad-day` | 95% | 25% | 90% | 33.8 / 23.6 |

The season lies a century ahead of the replicas' clocks, so a design that favours the next 48 hours would see nothing in any mix.

## What the harness costs

Over a whole bad-day run it took 233 processor seconds: sending and recording writes 23%, its collector 16%, the model 9%, fetching the log 7%, and drawing requests 3%. Most of the rest was HTTP, the scheduler and the links.

- **The collector** was the one cheap gain. With over 48 GB free it now waits for five times the live heap. Its share was then 1.5%, though in a smaller run.
- **Polling** 105 replicas was 9% of the harness, about a tenth of a core. Polling less would blur `settle_s`, so we left it.
- **The model** takes 13 µs a commit on one core, which is most of the 19 to 28 s of checks. Running it during the set-up would keep its heap alive through the timed part, so we did not.
- We guessed that a camp's own traffic through the lab's proxy would be dear with 16 laptops. It hardly showed, since replicas dial their neighbours directly.

We did not profile it at 600 replicas.

## The set-up

It is the product's own work: a million writes accepted at camps, and 200,000 signed one at a time. We guessed that it waited for round trips, and made `--quick` join the requests that queue for one client.

| | set-up, s | processor seconds | bytes a write, up |
|-|-|-|-|
| a fifth of `small` | 57 | 213 | |
| the same with `--quick` | 25 | 122 | |
| `small`, with a tenth of the history | 93 | | 11.7 |
| the same with `--quick`, on a busier machine | 100 | | 11.1 |

So the gain is likely, but not established. Fewer requests mean fewer signatures, so it can't be the default.
The sure saving is `--once`: a run with `--kill-primary` does everything twice, only to find `resent_percent`.

We did not build a set-up that is saved once and restored for each run. Every replica would then start the return with a fresh heap and new streams, which is another benchmark.

## Old builds

`--binary` can't start 172bb3d7, because the harness writes rosters and folders in today's formats. `--build` leaves that to the old `emberlab`, whose daemon takes the same commands.
Today's model passed three smoke runs of it, and we wrongly concluded that the rules agree on this traffic. They differ for an amend that asks for a part of what its booking holds, and for refusals under `keep`.
Teaching the checks each difference would keep the old rules alive, so such a run gets every check but the model's, and its report says so.
