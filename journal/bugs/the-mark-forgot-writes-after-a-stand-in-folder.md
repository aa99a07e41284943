# The mark forgot waiting writes after a stand-in folder

**Found by** a tester (a model), in two stories on real processes.

**How it showed.** A server ran on an empty folder, and raised the alarm. The true folder was put back, and later lost for good. There was no alarm then, and the next backup replaced the only copy of a booking. In the other story the mark already named 65 streams, and a booking that was taken on the stand-in vanished unnoticed.

**Cause.** The mark only ever gained writes as they were saved, and never those that a start found. While the folder was old, a full mark gained nothing.

**Fix.** A start adds the last waiting write of each stream that it has read from the disk. Four of the mark's places are kept for a stand-in folder. We first let a new stream take the last one's place in a full mark. The next tester showed that a plain restart then dropped the newest write. Our first try at the start noted the found writes for the next sync. It passed its test and failed the tester's script, because an idle replica syncs nothing.

**Tests.** `TestAStartMarksTheWaitingWritesThatItFinds`, `TestAFullMarkStillGainsWhatIsSavedOnAStandIn` and `TestAStartTakesNothingOutOfAFullMark`.
