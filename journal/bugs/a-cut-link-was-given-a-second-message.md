# A cut link was given a second message of a backlog, ahead of an urgent booking

**Found by** CI: `TestMistypedYearAndUrgentBooking` still failed under load after [the first fix](a-cut-link-went-on-taking-a-backlog.md). On two crowded cores it failed in 4 of 30 runs.

**Cause.** A trace of the hub's writes showed what those four had in common: the handshake had measured a round trip of 90 to 117 ms, where it is 52. QUIC's opening window grows with that, and took the first message of 71 KB whole within 0.4 s, before any report was overdue. The hub then made the second and last message, which waited out the cut ahead of the urgent writes. So load was only a longer round trip, and any slower link would always do this.

**Fix.** When a site begins a backlog on a link that has had no report for 2 s, it makes no second message until a report has come. A new link is exempt for its first 2 s, since its handshake is such a sign.

**Cost.** Such a backlog of more than one message leaves the link idle once, for at most a round trip. What is under way when a busy link is cut still can't be passed.

**Not chosen.** To wait for a report whenever little is under way. A link that drains faster than its sender works would then stop after every message.

**Test.** `uplink.TestAQuietLinkThatHasBeenCutIsGivenOnlyOneMessageOfABacklog`.
