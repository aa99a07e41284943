# A plain event stream called tentative what its client had just read as final

xthief-4. It was the price of [xthief-1](plain-stream-hid-a-lost-slot.md). A stream without `ahead=true` gave a result that was ahead of the log as `changed` and tentative. A client that had meanwhile read that result as committed saw it go back, with the same outcome.

A stream knows its client's session only as it opens. So a plain stream now tells of such results only then, and ends when it has a new one, which every client of 0.1.0 takes as a reason to resume.
If the session that is sent then covers the result, it comes as `changed` with its final state, where it used to be left out. Otherwise that client has not read it, and it comes as tentative. The event `committed` still comes once, in its place.
`e2e.TestAPlainStreamTellsOfALossThatIsAheadOfTheLog` shows both. As with any stream, a read can still overtake an event that is on its way, here one of those with which the stream opens.

The cost falls on programs that don't send `ahead=true`. During a large return their stream of the log can end each time that the view is rebuilt, and a resumed stream repeats the tentative results that it selects.

Earlier we tried giving such results as `committed` events, which crashed the clients of 0.1.0 (upgrade-3), and silence, which hid a lost slot. To call them final on an open stream won't do either: no numeric id covers them, so a later read could go back.
