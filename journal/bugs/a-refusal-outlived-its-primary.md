# A change of the voters was refused on the first word of a new primary

xvoters-3. A refusal must stand for 1.5 s, since a slow voter looks for a moment like one that is gone. But any two refusals that far apart would do, also with an election between them.
A new primary has yet to hear from the slowest voter, so on a starved machine `retire` or `voters remove` could fail at once with "commits would stop". Nothing had changed, and the command could be run again.

The time now starts again with each term. `TestRefusalMustStandUnderOnePrimary` shows it.
We found it while looking for why `TestOperationsGuide` had failed once around `retire`, at a load of 364. That message was not kept, and 28 starved runs passed, so we don't know that this was the cause.
