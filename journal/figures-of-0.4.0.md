# The figures of 0.4.0, in turns with earlier releases

**Figure.** The voters commit 1.9 times as fast as those of 0.3.1 (027dbb4e), and 2.0 times on a bad day. Twenty camps on one machine settle in 49 s, against 68. One camp on `geo` takes 10.4 s, against 11.2, and the first version (3a356a2) still beats it with 9.5.
On a bad day one camp has become 0.5 s slower, and the rate that commits within 250 ms has not risen. [the-last-returns](the-last-returns.md) has the runs on many machines.

## The method

Each comparison had a fresh virtual machine with 32 threads of an AMD EPYC. The two builds ran in turns, three times each, with a new seed for each pair and no warming up. No run is left out.
The new `emberlab` drove both builds, by `--binary`, but the first version ran under its own. The model judged every `settle` of either build, and the voters' rig had all checks but the model's.

The machines' hosts had other tenants. A ◊ marks a run whose processors waited over 200 s in all for the host's, where under 20 s is usual.

## The voters

`voters --history 20000 --missed 20000 --backlog 15000 --no-model`, with seeds 4100 to 4102. That is 58 stand-ins and three voters.

| | 027dbb4e | 7dbed3d3 | ratio in each pair |
|-|-|-|-|
| Thousand commits a second | 59.9, 63.6, 65.0 | 111.2, 128.6, 124.4 | 1.86, 2.02, 1.91 |
| The offices' p99, s | 1.85, 1.29, 1.04 | 0.47, 0.41, 0.43 | |
| The primary's µs a commit | 96, 88, 90 | 55, 49, 48 | |
| `--mix bad-day`: thousand commits a second | 46.2, 48.6, 52.8 | 91.0, 101.1, 105.0 | 1.97, 2.08, 1.99 |
| The offices' p99, s | 6.96, 5.03, 5.21 | 0.60, 0.50, 0.54 | |
| The primary's µs a commit | 144, 140, 118 | 76, 65, 65 | |

The aim was 2, so four pairs of six miss it narrowly. We took a shorter history and smaller backlogs than the real return's, to fit all comparisons in.

## Twenty camps on one machine

`settle --history 200000 --size small --camps 22 --returning 20 --backlog 20000 --kill-primary --once --quick`, with the same seeds. The 113 replicas kept 27 to 28 of the 32 threads busy.

| | 027dbb4e | 7dbed3d3 | target |
|-|-|-|-|
| Time to settle, s | 87.5, 68.2, 65.4 | 53.3, 44.9, 49.4 | 35 |
| The links' floor, s | 13.0, 12.9, 12.8 | 13.1, 11.2, 11.3 | |
| p99 to a final result at offices, s | 44.6, 20.6, 25.9 | 7.8, 8.0, 7.7 | |
| The same at camps that stayed | 41.8, 20.8, 19.6 | 17.5, 14.1, 13.2 | |
| The slowest urgent booking, s | 41.0, 24.4, 29.3 | 21.9, 15.0, 6.6 | |
| A returning laptop's processor seconds; its server's | 23.9, 13.3, 13.5; 35.6, 21.1, 21.8 | 8.8, 7.7, 8.2; 13.7, 12.1, 13.0 | |

**The limit is the machine.** Eighty returning laptops and twenty servers take about 900 processor-seconds, which are 33 s of all the threads that were busy. To meet 35 s beside the voters and the generator, a laptop would have to cost about half again, as [copying sealed rows](copying-sealed-rows.md) would make it.

## One camp

`settle --history 200000 --size small`, with seeds 4200 to 4202. The runs on `leo` and on a bad day had `--quick`. The second run of 67e16ddc and the third of 027dbb4e have a ◊.

| | 027dbb4e | 67e16ddc | target |
|-|-|-|-|
| `geo`: time to settle, s | 11.14, 10.79, 12.11 | 10.54, 10.58, 10.56 | 9.3 |
| The uplink's floor, s | 8.45, 8.35, 8.40 | 8.45, 8.40, 8.44 | |
| The slowest urgent booking, s | 11.2, 10.8, 7.1 | 2.3, 2.1, 2.1 | 3 |
| p99 of reads, ms | 147, 76, 97 | 48, 24, 30 | 50 |
| p99 of acknowledgements, ms | 41, 27, 64 | 21, 26, 25 | 50 |
| A laptop's processor seconds | 10.4, 8.8, 11.1 | 5.8, 6.3, 6.2 | 4.5, or 0.6 times |
| Its server's | 17.2, 15.1, 19.4 | 11.1, 11.8, 12.1 | |
| `leo`: time to settle, s | 8.87, 8.46, 10.27 | 5.47, 5.38, 5.83 | 3.5, or 0.58 times |
| The slowest urgent booking, s | 8.9, 8.5, 5.3 | 0.5, 0.5, 0.5 | |
| `--mix bad-day`: time to settle, s | 25.76, 24.97, 25.61 | 25.86, 26.14, 26.18 | |
| The uplink's floor, s | 23.65, 23.53, 23.61 | 23.91, 23.93, 23.97 | |
| Bytes a write, up; down | 29.5, 29.2, 29.2; 20.6, 20.5, 20.5 | 29.8, 29.6, 29.6; 20.6, 20.6, 20.6 | |
| The slowest urgent booking, s | 25.7, 24.8, 25.4 | 21.8, 22.0, 26.2 | 3 |
| A laptop's processor seconds | 12.8, 13.9, 14.0 | 9.8, 13.3, 10.0 | |

- **On `geo` the uplink is the limit,** with 2.1 s of round trips on top. Less processor time can't show there.
- **On `leo` it is the processors.** The links need 1.7 s, and the server and each laptop take 11 and 6 processor-seconds.
- **A bad day is 2% slower,** mostly since a write takes 1.3% more bytes up. We put that down to [the place from which its crew asked](where-the-crew-asked.md), but did not measure it apart. Some urgent booking there always [waits for its backlog](urgent-books-take-what-is-free.md).

## Against the first version

The same command on `geo`, with seeds 4300 to 4302. All runs but d6b6db2c's second have a ◊.

| | 3a356a2 | d6b6db2c |
|-|-|-|
| Time to settle, s | 9.54, 9.52, 9.50 | 10.29, 10.47, 10.23 |
| The uplink's floor, s | 7.87, 7.86, 7.89 | 8.37, 8.34, 8.40 |
| Bytes a write, up | 9.8 | 10.4 |

Half a second of the gap is the 6% more bytes that a write takes now. We have not traced the other 0.3 s.
Both 67e16ddc and d6b6db2c had a change to the order of edits that was taken back before the release.

## The last runs

The first two scenarios ran at f0a0f9fc with seeds 4500 to 4502, and the others at 69f38c73 with 4400 to 4402.

| | 027dbb4e | 0.4.0 |
|-|-|-|
| `settle --history 200000 --size small`: time to settle, s | 11.33, 10.93, 11.16 | 10.36, 10.43, 10.48 |
| The slowest urgent booking that was not queued; that was, s | 7.3, 5.9, 10.1; 11.3, 7.9, 11.1 | 2.1, 2.2, 2.2; 3.4, 2.3, 8.5 |
| p99 of reads; of acknowledgements, ms | 121, 112, 125; 28, 56, 65 | 48, 19, 40; 40, 23, 56 |
| A laptop's processor seconds; its server's | 10.7, 9.7, 9.9; 18.1, 16.9, 17.3 | 6.7, 6.1, 6.7; 12.6, 11.6, 12.4 |
| `surge --history 200000 --size small --duration 30s --quick`: p99 of acknowledgements, ms | 12.4, 12.2, 11.0 | 12.5, 10.9, 12.6 |
| A laptop's cores; the failover, s | 0.23, 0.22, 0.22; 0.22, 0.22, 0.21 | 0.25, 0.21, 0.26; 0.25, 0.22, 0.23 |
| `settle --size small --quick --keep-shown --notes --packets`: time to settle, s | 15.46, 15.51, 15.58 | 15.89, 15.65, 15.03 |
| The uplink's floor, s | 13.24, 13.36, 13.19 | 13.54, 13.48, 13.48 |
| A laptop's processor seconds | 12.0, 11.5, 14.5 | 7.2, 9.5, 6.9 |
| `ceiling --history 200000 --rate 24000 --steps 6 --no-model`: thousand commits a second | 39, 36, 33 | 36, 28.5, 48 |
| The same from `--rate 32000 --steps 5`, in an earlier comparison | 14, 32, 32 | 30, 30, 36 |

**The ceiling shows no gain.** Its p99 follows the host: the release held 48,000 in the run whose processors waited 1 s for the host's, and 28,500 in the one where they waited 151 s. Steady traffic shows none either.
We did not time `--uuids`, `--full-fleet` or `thin` again, and drew no new plot of a return.
