# The repair of damaged tentative writes threw a sound history away

disk-1, voters-2, voters-3. Nothing started a replica whose `writes` were damaged, and the guide said to move all of `data` aside. The only voter so lost its history, and gave final results out again.
Two more repairs did the same to sound tentative writes. A damaged `emberline.json` was answered with "choose another folder" (voters-2). Under "Lost majority" the guide moved the folder of a voter aside that had been taking bookings (voters-3).

A replica now makes a new store if `writes` has been moved to `writes.damaged`, and then numbers that name, so that it excuses no later loss. The guide replaces one store at a time, and restores a lost voter before its first start.
The refusal of a label prints the line that belongs in it.

`TestGivingTentativeWritesUpSavesTheHistory` and `TestTheRemedyForADamagedLabelKeepsEverything` show it. `TestOperationsGuide` now does real damage, also to an only voter, and ends by looking for every booking that was acknowledged.
One of its runs starts a voter empty, books there, and types the guide's remedy. With the commands that the guide had before, that booking is lost (voters-3).
The sound pieces of a damaged `writes` are still not salvaged.
