# Calendars and the CSV gave worked hours to the new incident

**Found by** the review of the clients at 53f83f69. After a running booking had moved, the old incident's calendar cancelled the hours that had been worked for it.

**Cause.** A booking has only its present labels. The log says from when they count, and only the export of hours read that.

**Fix.** At a voter, `export` reads the history of each booking that has begun and been edited, and divides its slots by the code that the hours use. The first part of a slot keeps its event, which is shortened.

**Cost.** At a voter `--incident` lists every booking, and reads those histories, since any may have begun under that incident. It then takes about as long as an export of everything. Only a voter knows a divided row as booked when it is imported again.

**What failed.** At first a camp's 410 for a history, after the voter had died in mid-export, passed for a forgotten season. The file was then empty, with exit 0. A divided export could not be imported again, and `--during` went by the whole booking. A review found all three.

**Left.** Other replicas keep no history. They give the present labels, and say so. To keep the earlier labels in a booking's row would mend that, and would change every result of a relabelling. `--mine` finds a booking that has been handed on only in a calendar that had it.

**Test.** `TestExportsLeaveWorkedHoursWithTheIncidentThatHadThem`.
