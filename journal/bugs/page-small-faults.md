# Small faults of the page

**Found by** a tester (a model), in Chromium on release 0.4.0. Each had the cause that its row shows, and a fix of a line or two.

| How it showed | Now | Test, in `demo` |
|-|-|-|
| *Take out of service* began at the next full hour, and a hold ignored the board's day. | They begin now, or on the board's day if that is later. | `TestABreakdownStartsNowAndAHoldOnTheBoardsDay` |
| A short outage's strip had no hours. The sheet said "not seen" of a crew that had been told. A replaced shift was listed out of order. | The strip has a title, the sheet says who told, and slots go by time. | `TestAnOutageOfPartOfAShiftIsToldAndMendedForItsHours` |
| *Nearby* measured from the fleet's first unit, and made that the booking form's place too. | It starts from the crew's incident or unit, and keeps only a place that was typed. | `TestASearchSaysWhyItStartsLateAndNearbyStartsFromTheCrewsUnit` |
| A search for hours that had begun gave fewer, without a reason. A phone cut a fallback's words short. | The answer says why, and the row wraps. | the same |
| Errors gave the names of fields, and "Flight-Day" became a second limit. | The forms check the radius, the place and the name. | `TestApplyLeavesOutWhatWasUntickedAndOnlyItsLastWordStays`, `TestAnIncidentsFormSendsOnlyWhatWasChanged`, `TestALimitsFormUndoesNobodysChange` |

We left what would be new: a reason for *Change* and *Replace*, outages in a booking's history, a handover that starts with the latest, and the sheet's hours across a reload.
