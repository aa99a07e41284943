# Windows, and what a release holds

**As it stands.** Every rename and every sync of a folder goes through `internal/disk`, which retries a refused rename for two seconds and flushes
folders on Windows too. Under Wine 8, with every replica the Windows build, three runs of `emberlab torture` lost and reordered nothing, but [two of them failed on time limits](#three-fault-runs).
No real Windows has run it. We would undo any part of this that a power cut on real Windows showed to be wrong.

## What reading the code found

| rule on Windows | where it would have hurt | now |
|-|-|-|
| A file that anybody has open can't be renamed or replaced. Wine enforces this, and said "Access denied". | Pebble renames an old log to use it again, and any failure there halts the store. So do the roster, the checkpoint and the session file, which other commands read. | Retried with `robustio`, which is the Go command's own answer to virus scanners. |
| Go and Pebble sync no folder. | The rename that marks a data folder as finished, without which the next start empties it; the deletion of a used invitation; a file on a stick that is then pulled. | The folder is opened for writing and flushed. Pebble's own folders are left to Pebble. |
| `%AppData%` roams. | The default home was there, so a domain would have copied a laptop's key and data to other machines, and old copies back. | `%LocalAppData%`. |
| A folder with an open file can't be renamed. | Setting a damaged history aside. | Nothing was wrong: a test finds no file open after a refused start. |

The mark is overwritten in place, and a carried file's spool is closed before it is deleted, so neither needed a change. Four ways of replacing a file became one.

We guessed that Wine would run the build as it is. Wine 8 lacks `ProcessPrng`, without which no Go program starts, and the call that `os.RemoveAll` deletes with.
`.ci/wine` supplies the first and selects Go's fallback for the second, so that one path differs from the release's.

## Three fault runs

Each had nine replicas, which share one Wine server, and a minute of faults. The machine had 32 cores and was busy with other work.

| seed | load average | acknowledged writes | |
|-|-|-|-|
| 1 | not noted | 28,219 | No violation. |
| 2, at low priority | about 120 | 26,032 | The replicas agreed, but the final log was read only in part, and the checker panicked at that. With the rest read from a replica's folder, 16 acknowledgements had been overtaken by later ones. |
| 2 | 110 to 230 | 17,971 | 113 violations of "no needless wait". Seven requests to a laptop that had just been paused got no answer in 15 s, while it answered others. |

We suspect that new connections queued at the starved Wine server, and have not shown it. A run on an idle machine, or better on Windows, would tell.

## The release

nFPM makes the Debian packages, and `tar` and `zip` the archives. GoReleaser was weighed and not tried: it makes its packages with nFPM too, and
we have no use for its publishing. The script names nFPM's version, so none of its modules is in `go.mod`.
The notices are the licence files of the packages that are linked in, and a module without one stops the release.
