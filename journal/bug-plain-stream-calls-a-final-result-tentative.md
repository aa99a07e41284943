# A plain event stream can call tentative what its client has just read as final

xthief-4. **Open.** It is the price of [xthief-1](bug-plain-stream-hid-a-lost-slot.md). A stream without `ahead=true` gives a result that is ahead of the log as `changed` and tentative. A client that has meanwhile read that result as committed sees it go back, with the same outcome.

The stream doesn't know what its client has read since it was opened. We tried giving such results as committed, which crashed the clients of 0.1.0 (upgrade-3), and we tried silence, which hid a lost slot. This is the least harmful of the three.
Our own clients send `ahead=true`, and never meet it. `e2e.TestAPlainStreamTellsOfALossThatIsAheadOfTheLog` shows it.
