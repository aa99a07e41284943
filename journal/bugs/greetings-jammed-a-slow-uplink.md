# A camp jammed its own uplink with greetings

**Found by** the review of the links at 28fc2a94.

**How it showed.** On 64 kbit/s, with a backlog, it never linked again after the office had been out of reach for 30 s.

**Cause.** It sent QUIC's greeting of 2.6 KB with each of five dials a second. They filled the modem's buffer, so every answer came too late, and the link went on seeming cut.

**Fix.** After 20 greetings it sends one every 2 s, and a late answer now counts. A remembered rate would not do, since a link in a fade is slower than it was. The cost is one more round trip at most returns from a cut of over 4 s.

**Test.** `TestUnansweredGreetingsLeaveASlowUplinkRoom`.
