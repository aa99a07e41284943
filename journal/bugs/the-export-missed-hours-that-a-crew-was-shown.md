# The export of hours missed time that a crew was shown

**Found by** the review of the core at e9a4f496, in five ways. A handover at the office left a dark crew's nine hours without a row. So did a `pending` book whose unit the crew had acknowledged. A note, or any earlier edit, wiped lost hours. A note claimed hours that had been released. And an overtaken correction of the incident was dropped.

**Cause.** The sheet took every answer for a word on the slots, in the order of commits, and only answers. It skipped all that was `not_owner`, and every overtaken `rewrite`.

**Fix.** A crew goes by whatever it was shown, in an answer or a mark, until an edit of the slots that was made later. A loss therefore remembers when its write was made. A former owner's writes count, and its successor's edits don't end them. An amend without needs is treated as a duplicate is: it adds only slots that nothing else has settled.

**What failed.** The first fix took anybody who had ever owned the booking for a former owner, so a dispatcher's amend for a crew was exported under the dispatcher. Only a write that is rejected as `not_owner` counts so now. It also let an acknowledged move leave the first unit's lost hours running, which made 23 hours of a shift of 12, and our own story expected that. The review of the fixes found both within minutes.

**Left.** These hours are marked as lost, and not held. The rules still give neither a former owner's edit nor a pending book's fallback any time before its commit.

**Test.** Nine stories in `exchange.TestTheHoursOfABooking` fail without it. Its `amend` now has a need, as the stories had always meant.
