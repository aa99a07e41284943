# A write under another name's CLIENT vanished

xrules-1. The mend of security-9 logs such a write as a `conflict`, and leaves its id free. The rest of the store took a free id for a write that has yet to come.
So the acknowledged write read as 404, a stream that named it stayed silent for ever, and its author's next amend or `seen` hid the lost booking from the list of changes. After an archive a camp listed that change without its cause and its crew.

The state now keeps the commit of each such write by its id and name (`Tables.TurnedAway`). That name reads its `conflict` under the id for good, and the owner never sees it. The rules treat such a book as a rejected one that has come, with the cause `foreign_id`,
and a later result recalls its notice for the replicas that have started from a base. The page draws a new `CLIENT` when it has lost an id, since it would otherwise keep a useless one for good.

The simulation found it once it sent such writes (`--squatters`, `TestSeedsWithSquatters`). `TestTheLossOfABookThatWasTurnedAwayStaysListed` and `TestACrewCannotTakeADarkCampsNextIDs` show it too.
It costs a map entry for each such write, and a new version of the checkpoint.
At first a base left the map out (xarchive-4). A camp then gave the author 404, or another's write, and took a waiting amend of that book for one that had come ahead. A base now has the map, for about 12 bytes a write, and the answer is 410.
`TestABaseKeepsThatAWriteWasTurnedAway` shows it, and the simulation no longer excuses it.
