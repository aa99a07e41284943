# A slow hub with only one voter to ask was still taken for a liar

xsettle-2. This was what was left of [settle-1](a-slow-hub-was-taken-for-a-liar.md). A hub with over 4 MB to fetch, and too little processor time to apply that in 20 s, needed a second voter to bring it beacons.
With only one in reach it got none, so its laptops backed off from it and fetched the backlog too.

Now a voter sends a copy of each beacon with the link's reports, which pass all that the hub has yet to read (`peer/uplink`). It does so only if more than 64 KB are unread. The detour by a second voter is gone, with its field of the Status.
`replica.TestALaptopKeepsASlowServerThatHasOnlyOneVoter`, `uplink.TestANoticePassesAllThatASlowReaderHasYetToRead` and `peer.TestABeaconReachesAHubThatHasYetToReadItsBacklog` show it.
With real processes, one voter and a server held to 9,500 commits a second, 4.1 MB lay unread, nobody was backed off, and the link carried the 5.0 MB once.

The cost: the reports of link version 2 have one more field, and a reader sends one for each 32 KB that it takes. Release 0.1.0 has no reports, so a link with it at either end is as it was in that release.
To let a hub's commits stand for beacons mended this too, but gave a thief 10 minutes in place of 20 s, so we had taken that back.
