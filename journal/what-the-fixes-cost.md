# What the fixes of 0.2.0 cost

[The fixes](bugs/README.md#since-74392d7) were timed together. These are three alternating runs of `emberlab bench settle --size small --history 200000 --seed 7`, on a machine of 32 cores that ran nothing else.
08e60215 has all the fixes but two small ones.

| | before, 74392d7 | after, 08e60215 |
|-|-|-|
| Time to settle | 10.76, 11.05, 11.48 s | 11.80, 11.91, 11.96 |
| Bytes a write, up | 10.57, 10.61, 10.63 | 11.97, 12.04, 12.08 |
| Bytes a write, down | 9.97, 10.01, 10.01 | 10.10, 10.13, 10.15 |
| The camp's first final result | 2.23, 2.31, 2.39 s | 2.32, 2.39, 2.44 |
| Urgent bookings that had to queue, of 12 or 13 | 0, 0, 0 | 3, 3, 4 |
| The slowest urgent booking, queued or not | 2.03, 2.05, 2.39 s | 3.80, 3.86, 3.92 |
| Median acknowledgement in that camp | 6, 7, 14 ms | 18, 19, 20 |
| p99 of acknowledgements there | 76, 99, 129 ms | 67, 70, 76 |
| p99 of reads there | 61, 103, 428 ms | 1,702, 1,967, 2,011 |
| Reads that were refused there, of about 200 | 0, 0, 0 | 0, 2, 8 |
| Writes redone for each of the camp's | 0.17, 0.18, 0.20 | 1.10, 1.17, 1.21 |
| Blind bookings that were answered `pending` | 2.1, 2.7, 3.0% | 2.9, 3.9, 4.1 |
| Processor time of the whole run | 1,210, 1,229, 1,329 s | 1,334, 1,392, 1,443 |

So a return settles about 8% later than it did, and sends 14% more up. The returning camp answers more slowly meanwhile, and an urgent booking may have to queue. At afa039e9 one took 7.6 s. We have not traced that to single fixes. Each bug's file in the journal has its other costs.
