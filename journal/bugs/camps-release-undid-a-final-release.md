# A release in the camp undid the crew's final release

**Found by** the search of the core at e9a4f496. A crew extended its shift in a dark camp, released it at the office at hour 3, and again in the camp at hour 10. It was paid for ten hours.

**Cause.** An edit regained all the worked time that it was shown and that was free. It didn't ask whether the waiting amend had lost that time to a clash, or had been overtaken.

**Fix.** No edit regains time that an overtaken amend was the last to be shown. That amend has had its span.

**Test.** `booking.TestAnOvertakenWriteCountsUntilTheNext`.
