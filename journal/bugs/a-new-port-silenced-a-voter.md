# One lost packet after a change of port silenced a voter's link

**Found by** CI: `udp.TestBytesArriveThroughLossAndANewPort` hung until its idle limit, in 12 of 900 runs on two crowded cores. A real link would be given up for silence and dialed again.

**Cause.** When a router gives a site a new port, the QUIC library challenges that port, and goes on sending to the old one until the answer comes. It repeats the challenge only if that was not acknowledged, and never repeats the answer. A site whose window is full acknowledges at once and answers later. If the answer is then lost, the voter never speaks again.

**Fix.** A voter follows the address of the last authentic packet, as WireGuard does. That also keeps our congestion control in place, so the code that put it back is gone. The test then hung in 0 of 900 runs.

**Cost.** A member who can forge source addresses can turn his own download toward another machine, until he is revoked.

**What failed.** With the library's debug log on, the hang never showed in 400 runs. A test that dropped each of the first six packets in turn passed without the fix, since an idle site puts acknowledgement and answer into one packet.

**Test.** `udp.TestANewPortIsFollowedThoughOnlyAcknowledgementsGetThroughAtFirst`. Without the fix it passed in 3 of 8 runs.
