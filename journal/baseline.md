# The baseline

**Decision.** We built the plainest version that does the whole job, commit `252374d`, and measure every gain against it.

**Figure.** It settled a returning camp in 32.2 s, of which the link alone needed 29.7.

**We would undo** this choice of yardstick if the benchmarks changed so much that its runs no longer compared.

**What is gone.** That version has since been replaced part by part. Check out `252374d` to run it.

## The measurements

The first version that does the whole job is commit `252374d`. It is plain on
purpose: rows with zstd on every link, a full replay of the tail after each block, and no pacing.
Every later gain is measured against it.

One run of each benchmark at size `small`, on a 32-core machine that was busy with other work. Every
answer was right. [docs/performance.md](../docs/performance.md) has alternating runs on a quiet one.

| `bench settle` | | target |
|-|-|-|
| `settle_s` | 32.2 | 20 |
| `link_floor_s` | 29.7 | |
| bytes a write, up / down | 36.9 / 30.2 | 16 / 13 |
| `camp_final_p99_ms` / `office_final_p99_ms` | 999 / 283 | 2,000 / 250 |
| `ack_p99_ms` | 52 | 100 |
| `redo_per_write`, worst replica / returning camp | 16.0 / 1.2 | 3 |
| `changed_results` | 117,046 | |
| `quiet_s` | 0.74 | |

| `bench surge` | | target at `full` |
|-|-|-|
| `commits_per_s` | 3,027 | 3,000 |
| `ack_p99_ms` | 9.8 | 50 |
| `camp_final_p99_ms` / `office_final_p99_ms` | 746 / 133 | 1,000 / 250 |
| `failover_s` | 0.20 | 1 |
| `cores_per_replica` | 0.34 | 0.02 |
| `rss_mb` / `disk_mb` | 171 / 88 | 150 / 100 |
| `idle_bytes_per_s` | 132 | 200 |

At `small`, 15 replicas take all the writes that 595 take at `full`, so cores don't compare.

**What it told us.** Settling takes 2.5 s more than the bytes do, so bytes are nearly all of it, and the
uplink is the slower direction. The surprise was `redo_per_write`. We had designed against thrash in the
returning camp, which came out at 1.2. The worst replica was a laptop in a camp that was never cut off:
each of its writes stays tentative for a 700 ms round trip, some 20 blocks land in that time, and each
block replays the whole tail.

The bytes led to [columns](bytes-on-the-link.md), and the redo to [a layer for short tails](replay.md).
