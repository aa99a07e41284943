# A replica reports its troubles as bits

**Decision.** Each heartbeat to a voter or within a site carries one number, with a bit for each sort of alarm and for the state of the disk. Between voters it also has the time of the last backup. The census passes both on. One function at the voter (`api.problemsOf`) turns them into problems, for the list, the page and the metrics alike.

**Figure.** A healthy replica sends no byte more, and one in trouble at most five in a heartbeat. `replicas --problems` takes 7 to 14 ms at a voter with 15,000 replicas.

**We would undo it** if operators often had to reach a machine only to read its alarm's text.

## The problem

A laptop whose disk was so full that it refused every booking had the same row at the office as a healthy one: heard a second ago, and not behind. Its own metrics are on loopback, so the alert for a low disk could never fire for it.

## Options

| | |
|-|-|
| Send the alarm's text | It has up to 400 bytes, and would be in every heartbeat over the satellite, or need a message and a state of its own. A stolen laptop could make an office's page say anything. |
| Send the free bytes | They change all the time, so each laptop would be reported every 10 s where it now is every 5 minutes. The replica already knows when they are too few. |
| Let the page and the alerts each judge the numbers, as they did | They disagreed. The page marked a laptop after 45 s of silence, and the alert after two days. With an exit code, the first would fail every night. |

So silence is a problem after a minute at a voter, after two days in a camp, and never at a truck. A camp that is dark is shown as such, and is no problem. Two alerts that judged by themselves became one that doesn't.

## Checking a backup

`backup --check` runs the very code of `restore` into a temporary folder, and opens the result. Checking only the signature would have been free of disk, but `backup` does that already, and it says nothing of the seals or of whether the stores open.
It starts no replica, since a restored voter claims its key and would shut the running one out. So it doesn't apply the commits: it proves that they are all there under good seals, and not that this release can carry them out.
