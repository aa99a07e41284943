# Overruled proposals hid a camp's commits from cold voters

A tester (a model) found it on real processes, with every site in reach. A primary was cut off with twenty proposals that nobody else had. The other two committed a booking, and were put back to snapshots. All three started cold, the old primary led, and T-14 was final twice.

Cold voters compared each site's last commit with the last proposal in the latest log, by number alone. They can't go by commits only, since a power cut leaves the last commits as mere proposals. `model/cold.pml` missed it, because two voters commit in one step there, and it still has no proposals.

Now a proposal counts only if voters that suffice hold it, as they do hold every commit after a power cut. Their logs must end in its term or a later one, for which reports have one more optional field. Digests would be more direct, but results that are shown ahead of the log have none.
The cost is a force where a site has shown a result ahead of its log, and one of the voters that held it has been lost or put back. A voter of 0.4.0 reports no proposals, and so vouches only for its commits.

`TestColdVotersDoNotTakeOverruledProposalsForASitesCommits` shows it, and `TestPowerCutJustAfterACommitNeedsNoForce` guards the other side.
