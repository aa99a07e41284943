# An outage of one hour was told, and replaced, as the whole shift

**Found by** a tester (a model), in Chromium on release 0.4.0.

**How it showed.** The crew's card, the line for the radio and the sheet gave 08:00 to 14:00 for an outage from 10:00 to 11:00. *Replace* and *Rebook* swapped all six hours. After a second outage, *Replace* also swapped that unit's healthy morning.

**Cause.** The replica says which slots are hit, and not when. And `chosen` went by the unit's name.

**Fix.** `calendars.js` reads the hit units' service windows, and every view goes by those hours. *Replace* opens with a row for each outage. If the calendar can't be read, it is the whole slot as before. A refusal names the unit that is out of service. The card of a refilled loss whose new unit breaks down has *Replace…*.

**Cost.** One more read for each 50 units that are out of service, whenever such a list is read.

**Test.** `demo.TestAnOutageOfPartOfAShiftIsToldAndMendedForItsHours`, `demo.TestReplaceTakesOnlyTheBrokenHours`, `demo.TestReplacingOneOfTwoOutagesReplacesBothOrSaysWhyNot`, `demo.TestAUnitThatHasRefilledALossCanBeReplacedFromItsCard`.
