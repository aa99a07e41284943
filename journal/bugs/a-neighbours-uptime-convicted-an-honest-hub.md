# A neighbour's steady link convicted an honest hub

**Found by** seed 2 of `TestACampKeepsItsHubThroughCutsThatAreTooShortToNotice`, once an unrelated change had shifted its run. It was not tried on real processes.

**How it showed.** A camp without its server had a thin link that was up for 2.5 s in every 9.5. One laptop backed off from the hub for half an hour, and opened its own uplink. Every commit then crossed the satellite twice, and the camp missed the minute.

**Cause.** A hub must bring bytes for as long as a rival shows the satellite to have been up. For a while a neighbour had been the hub, and it counted as a rival that was up for 10 s. But that was its link on the camp's network, which no cut touches. The hub had brought 131 KB, and 135 were due.

**Fix.** A neighbour shows only the 3 s for which any rival must have worked.

**Cost.** A laptop that can't reach a voter itself now bears a stolen hub that brings 38 KB in 20 s, where it demanded up to 256. The limit of ten minutes stays.

**Test.** That one, and `TestANeighboursSteadyLinkDoesNotShowThatTheSatelliteWasUp`.
