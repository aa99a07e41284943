# A slow hub with only one voter to ask is still taken for a liar

xsettle-2. **Open.** This is what is left of [settle-1](bug-a-slow-hub-was-taken-for-a-liar.md). A hub with over 4 MB to fetch, and too little processor time to apply that in 20 s, needs a second voter to bring it beacons.
In a cluster with one voter, with only one in reach, or with release 0.1.0 at either end of its standby, it gets none. Its laptops back off from it and fetch the backlog too, so P7 may be missed. Nothing is lost.
`replica.TestALaptopKeepsASlowServerThatHasOnlyOneVoter` shows it.

To let a hub's commits stand for beacons mended it, but gave a thief 10 minutes in place of 20 s, so we took that back: a laptop sees the same from both.
What is left to try is to let a beacon pass the commits inside the one link, which changes `peer/uplink`.
