# A slow laptop blamed its source for its own pace

settle-7. A laptop is backed off as the source unless it brings a megabyte in 5 s of the commits that it claims. The receiver also counted the time that it needed itself.
So in a camp without its server, a laptop with a slow disk or processor left its honest hub for 30 minutes, and took the uplink. We found this beside settle-1, and have seen it only in the test.

The shell now notes when a message begins to wait for the replica. If new commits keep it busy for three quarters of the 5 s, or its disk does, the source has done enough. Old or false commits earn nothing, so a source that dawdles still has 5 s.
`replica.TestASlowLaptopDoesNotBlameItsSourceForItsOwnPace` shows both. The time spent decoding is still charged, but that runs alongside, and is the shorter.
