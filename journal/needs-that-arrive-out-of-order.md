# The last missing needs, and the last untold incidents

**Decision.** Six ways in which a need was missing from the list of unfilled requests, and four in which a crew never heard which incident stood, are mended by removing exceptions from rules that we already had. No effect is new, so there is no new rules level. The product grew by about 75 lines.

**Figure.** The same 50,000 stories had nine faults before. Five are mended here, and four were limits that the judge had not recognised. In 50,000 fresh ones no need was unlisted and no incident untold, and [two had other faults](stories.md#what-it-found).

**We would undo** any of these if it made a second regression, as [the stopping rule](stories.md) demands, and show its case to dispatch instead.

## The problem

[The stories](stories.md) had left four ways for a need to be unlisted, and two for a rejected change of incident to go untold. The page had shown two more, both with plans. Earlier rounds of mending these rules had each made about a dozen new bugs, so we looked first for a fix in the list, which is only a reader.

There was none. In every case the request's row had been overwritten or never written, and a camp has no log of requests from which to rebuild it. To list more in doubt would not help either, since the list must give hours that a dispatcher can fill.

## What they had in common

We had hoped for one cause. There were three, and each was an exception that somebody had once made to be safe.

**A book that gets no unit is a word, whatever refused it.**

| exception | what it hid | now |
|-|-|-|
| A book that is `filled` and gives another incident was no word. Under the typed incident it would have been listed beside a booking that fills it. | The crew had changed the incident and cancelled in a dark camp (unfilled-2). | It is a word where its request is. It stays hidden while that is filled, and the earlier cancel can't withdraw it. |
| `no_rights` was never a want. | The camp only lacked the dispatcher's booking whose id the crew gave (unfilled-3). | It is one if the write has the rights at its commit, and only its refusal stands. |
| A step of a plan left no [lost part](lost-parts.md). | An extension in a rejected plan, and the hours before a relief (page-1). | It leaves one like any amend. |

**A divert has a place in the order too.** It replaced the need and recorded no word. So a second divert, which takes only earlier hours, wiped what the first had left (unfilled-1), and a late write about an older booking withdrew it (unfilled-4). Now the second adds to the need, and the diverted book's counter protects it.

**A crew goes by the labels that it last gave, unless it was refused.** The news of wrong labels, which no later edit replaces, was kept only for a plain amend with a known answer, on an active booking. Now the test is the same for a `pending` answer, a step, a retry, and a booking that is lost or yet to arrive. And a mark now carries the labels that it showed if a waiting write had assigned the booking, and not only if one had relabelled it.

## Options that lost

| | |
|-|-|
| Let a refusal as `no_rights` not stand, so that the commit books the unit | One line, and no model changes. But "a refusal stands" is a promise that two judges hold us to, and the crew may have booked elsewhere. |
| Record a word for every book that gets its unit | It would also order unfilled-4 across two `CLIENT`s. But each numbered book would then state a request's row, on every link. |
| Let only an edit of the diverted booking withdraw a divert's need | A crew that rebooks and later cancels that booking would be listed again. That is the usual course. |
| For page-1, have the page send a plain amend after its plan | The outbox would have to hide that write's answers, and programs that send such plans would gain nothing. |
| List whatever a step was shown and its booking lacks | "Tuesday, or else Wednesday" would bring a unit on Tuesday. So the plan must have taken a single amend of that booking, to part of the same time. |

## How it was checked

Each case has a scripted test in `internal/booking` that fails without its fix. The model and the independent check have each rule again.

Coverage showed that 60 mixed seeds of the simulation reach hardly any of the new branches: it seldom lets a booking be diverted twice, or gives a plan two amends of one booking. So the rules and the model now also play short days about one request, with no network, at 8 ms a day (`TestTheModelAgreesOnRequestsWhoseWritesChangePlaces`). The two agreed on every list in the first 4,188 days. The next differed in a past slot, where the model took the later of a plan's two amends for the last word and the frozen rule takes the first. We mended the model.

**We made one regression, and a test in the browser caught it.** A step that its plan passes over has no row of its booking. Its lost part thus became its only row, the booking's history lost the step, and the page's next edit, which names it as its version, was refused as `changed`. The result's attribute now names the booking in that case.

## The last two

We had only read these in the code, and a test then showed each.

- **A late write withdrew a divert's need if the diverted book had another `CLIENT`.** We had thought that a booking's row must keep the lines of its book, and so that this needed a new rules level. But the primary can read that book from its log, as it does for cancels that come ahead. It does so only for a request whose open need is a divert's, so it costs nothing otherwise. A camp's tentative view may still drop the need until the write commits.
- **A plan that a camp refused as `no_rights` for lack of a booking left no need.** It now goes by the same rule as a book.

The short days are now also played with sessions that change their `CLIENT`. The rules and the model agreed on 3,000 of each kind.
