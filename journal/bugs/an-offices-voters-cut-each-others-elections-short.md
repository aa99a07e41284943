# With slow camps, an office never went on alone

voters-13. A voter that had voted for a candidate left it 2.5 s, and then campaigned itself. The candidate granted the pre-vote, and so gave up an election whose replies were still on their way.
Where a round trip to the camps took longer than that, the voters of an office did this to each other for ever. With a round trip of over 6 s, even a lone candidate gave up each time.

A return on `thin` links showed it as a wasted term and a failover of 8.7 s. Every test had put the camps exactly 600 ms away.

A candidate that waits for the camps now ignores the pre-votes of those who voted for it, and its patience grows with the stall, up to 30 s.
`TestVotersLetTheirCandidateWaitForSlowCamps` and `TestOfficeGoesOnThoughTheCampsOutlastItsFirstPatience` guard that.
