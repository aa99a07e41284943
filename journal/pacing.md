# Pacing a link whose rate nobody knows

**Decision.** Between a site and a voter, the reader reports what has arrived and when. The writer learns the rate from that, and hands its sockets only 200 ms more than the link is about to carry (`internal/peer/uplink`).
The flags that told a camp its rates are gone.
