# A paused terminal froze a replica, and a closed pipe ended it

**Found by** the check against other systems' bug reports at 28fc2a94.

**How it showed.** After Ctrl-S the next line of the log stopped all bookings, while `/healthz` said ok. If the log's reader had gone, SIGPIPE ended the process.

**Cause.** The core logs under its lock, straight to standard error. `/healthz` did not look at the core.

**Fix.** Lines pass a queue of 1 MiB, which drops and counts what does not fit. `serve` ignores SIGPIPE. `/healthz` fails after 15 s without a tick. A kill can now lose the last lines.

**Tests.** `TestLoggingNeverWaitsForItsReader`, `TestHealthFailsWhileTheReplicaStandsStill`.
