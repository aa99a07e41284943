# A restored office and restarted camps waited for each other

Found by the check of clients' requests under random faults at 28fc2a94. The restored voter waited for a primary, which needed the camps' consent, which needed a primary.

It now counts once the other office vouches for the log and a quorum of camps knows nothing later. Those have then heard its claim, so they shut the old machine out, restarted or not.

`commit.TestRestoredOfficeCountsAgainThoughTheCampsHaveRestarted` shows it.
