# Bookings that were taken on a stand-in folder vanished without an alarm

**Found by** a tester (a model) of the disk fixes. An operator moved a dark camp's `data`, and started the replica before its settings named the new place. It acknowledged ten bookings on an empty folder. When the true folder was put back, all ten were gone, nothing told of them, and `retire` passed.

**Cause.** The mark stood still while the folder was old, so that a restart would not forget what was lacking. It therefore never named the writes of that time.

**Fix.** While the folder is old, the mark keeps all that it had, and gains the writes that are synced meanwhile. The true folder then falls short of it, and the usual wait and alarm follow. The bookings are not moved over by themselves: they stay in the stand-in folder, and the alarm says how to get them back.

**Cost.** A dark camp with no neighbour serves no reads on the true folder after such a mistake, until it has a peer or its mark is deleted. The simulation took any new mark for the end of an old folder, and now allows one that gains only writes.

**Test.** `highwater.TestTheTrueFolderLacksWhatWasSavedOnAStandIn`.
