# A view that was rebuilt in haste hid changes

sim-3. To show receipts quickly, a long tail keeps its old results where they still fit, and effects on notices always fit. An amend that had once been `not_arrived` so replaced the notice of a dispatcher's committed cancel, and the crew's list was empty.

Haste now runs the rules again for a repeat, and for any write whose booking has a notice, or whose old result speaks of another booking's (`Overlay.MeetsNotices`). `bayou.TestHasteHidesNoChange` shows it.
Those writes cost a hasty replay their full price. Plain books, which are most of a backlog, don't.
