# Pay comes from the log

**Decision.** The timesheet is a pure function of a voter's log, in a package that no booking rule reads. For each minute it asks what the crew's
replica was showing, and not what the booking holds in the end. [The specification](../spec/requests.md#hours) has its eight rules.

**Figure.** In 15,000 random stories of one booking, the export of 0.3.1 had a wrong hour in 801, and this one in 108. It lost no hour from both columns, paid none
twice and gave none to another crew, where 0.3.1 did that in 148, 15 and 286 stories. [The independent stories](../internal/lab/stories), with retries, wrong clocks and real sessions, differ in 235 of 50,000.
Of those, 114 have a `pending` answer, 104 a write whose copies got different answers, and 9 a fast laptop that dated a whole camp. [In 9](stories.md#what-it-found) the judge knows of no limit.

**We would undo it** if crews reported their hours themselves, as on signed shift tickets. Those would then be the record, and this only a check on them.

## The problem

A booking's row did two jobs. It was the reservation, which decides who has a unit from now on, and it was the record of use. The export took hours from the
final row, and patched on what had been lost. So the rules had to repair the past at every commit: spans for overtaken edits, regained hours, spared hours.
Each review of those rules found about thirty bugs, and each round of fixes made a dozen new ones. Eleven scripts still showed wrong pay, mostly after a clash or
a dispatcher's edit. For a crew that was alone, the old export was nearly always right.

## What was weighed

| Option | Result |
|-|-|
| Go on mending the rules | It had not converged. A fix also changes only later commits, so a past season stays wrong. |
| Let every edit count from its commit, so that the rules need no moments | A dark crew cancelled, another booked its unit, and the second was then rejected as `held`. |
| Compute pay from the log, and delete the rules for the past | 1,450 lines could go, and the sheet was no worse. But a lone crew's `slots` were then wrong in 20 of 1,031 stories, against 3, and three judges would have to change. |
| **Compute pay from the log, and [freeze](both-bookings-stand.md) those rules** | Nothing that is stored or answered changes. A new program mends a wrong sheet for past seasons too. |

A prototype of the last had a wrong hour in 33 of 10,000 stories. That was a lucky draw: on our 15,000 it had 81, or 0.54%. The first version of this
package had the same 81. It listed a third fewer needless hours for crews that acknowledge.

## How it is built

Following the log only collects facts: the *rows* that commits left, and the *words* that people were told. Three small functions then answer for one crew and one
minute: its units, its labels, and what else it may have gone by. Their answers can change only at a minute that some fact names, so they are asked once for each
stretch between two such minutes. Last, the claims to each unit are ranked, and each minute is paid once.

Nearly every special case is only a matter of which words an entry gives.

- **A commit without its request, and an edit at level 3,** become a correction from the first minute that they changed. The prototype let such a row count from the beginning of
  time, and turned all earlier words into doubts. By reading, that would have listed the former unit of every level-3 amend for good. The five clusters that earlier
  releases have left us export the same rows as with 0.3.1, but for the marks of outages. All their bookings are in the future. So we also had 0.3.0 amend, cancel, release and hand over bookings that had begun, and raised the level: the two exports were the same.
- **A revoked write is only listed.** It may be a thief's, so it must neither earn pay nor end a crew's hours.
- **A word that commits after an archive** is only listed for the closed time. That season may have been billed.
- **Time out of service stays under `hours`,** with a mark. Whether a broken unit is paid is a matter of its contract. To move it would also have broken the one promise that the stories check, that an undisputed hour is paid.

## What we got wrong

- **A crew's `rewrite` at first corrected the booking for everybody,** as the rules do. The stories showed a relief crew erasing the first crew's shift, 4 times in 5,000. Now only a dispatcher's reaches another crew's units.
- **We let the first commit of any copy end the wait of all copies.** But a retry in a dark camp knows nothing of a refusal at the office. Only a later copy's commit ends an earlier one's wait.
- **We took a write's first answer as heard.** A retry usually means that it was not. If the retry was then refused, the crew went on with its former unit, and that was in neither column: 6 of 6,000 of the independent stories. The prototype's stories had no retries.
- **A dispatcher's word counted only where the crew had last spoken.** A crew that drove to her camp and acknowledged a handover there was paid by nobody.
- **A release's answer as a word for the slots that it leaves** made things worse, 37 stories of 5,000 against 29. A replica that is behind shows slots which the crew has since changed.
- **A dispatcher's word went to whoever the timesheet took for the owner.** That mixes what several sites know. She edits what her own site shows, so that now decides whom she speaks to, and which incident a handover passes on.
  And an edit at the office no longer ends the hours of an heir whose handover still waits in a camp, since the office lists no news for that heir.
- **An outage followed the request of a put,** though a later put of the session had overtaken it. The unit was then marked for good, or not at all. The log states no unit's row, so the timesheet has to know the order of edits.

What is left of retries can't be told from the log. If one copy is granted and another refused within a second or so, the clocks don't say which came last. And if the granted one has taken effect,
the office shows it, whichever the crew heard. Both units are then listed.

## A `pending` answer

The log can't say what a crew did after `pending`, unless it acknowledged something. The two sets of stories disagree, because their crews differ:

| A pending amend's slots are paid from | Prototype's stories, of 15,000 | Independent stories that differ for this reason |
|-|-|-|
| when it was made | 81 | 0.44% |
| **its commit, or an acknowledgement** | 108 | 0.24% |

The prototype's crews read their changes without a session, and half of them never acknowledge. A real client sends its session, and a replica that answers `pending` is
mostly too far behind to serve it a read. So the crew is shown nothing new, and we took the second way. The price is that pay then differs from the booking's slots. Either way, the other unit is listed.

Nearly half of these differences were no limit at all. A crew changed its incident at a site that lacked its book, and was answered `pending`. The change was rejected at once, and we took that for a refusal which the crew had heard.
It can read nothing until its book has arrived, so the new incident now counts until then. With the same 50,000 seeds, the stories with a `pending` difference fell from 151 to 83. Fresh seeds then had 114.

Over half of the rest are a granted amend whose answer was lost, and whose retry was `pending` in a dark camp. To pay the former unit there, we would have to know which copy came last. A retry says that it is one, but the log doesn't keep that.
We could guess from where the crew last spoke, but that would fit the stories' retries within a second, and little else.

A pending *book* that takes effect is paid from its start, or a large import of past shifts would be unpaid. To pay one that is rejected for its first choice mended 6 of
29 stories, but it would pay for units that don't exist or were never free, so we didn't.

## What it costs

For 300,000 plain bookings of 4,900 units, the file is the same to the byte. Three alternating runs of each program against one voter, on a machine with a load of about 170:

| | 0.3.1 | This |
|-|-|-|
| Wall time | 25.9, 27.2, 21.0 s | 31.7, 31.2, 23.6 s |
| CPU time | 15.1, 16.0, 15.0 s | 23.1, 25.8, 24.4 s |
| Peak memory | 797, 849, 841 MB | 610, 666, 628 MB |

Two thirds of the package's own CPU time is garbage collection (`BenchmarkASeason`). A booking with 5,000 edits takes 1.7 s, which grows with the square of that number.

The code grew from about 450 lines to 1,180, of which 130 follow outages. `lost_hours` grew by a third, nearly all for crews that never acknowledge.
