# A cancel ahead of its book dropped the hours that an amend had moved earlier

**Found by** a tester, a model, on real processes.

**How it showed.** A dark crew booked for the evening, was called out early, amended, and cancelled at the office. The book was rejected as `cancelled`, and the amend as `unknown_booking`. No booking had the three worked hours.

**Cause.** A book that is overtaken by its cancel makes a booking only if it has worked time itself. Its amends then found a refused book.

**Fix.** An amend that was shown time which is over asks the book's result. If that is `cancelled`, the amend is overtaken like one of any cancelled booking, and makes it. Such a rejected book now keeps its note.

**Test.** `TestAnOvertakenWriteCountsUntilTheNext`, "a cancel overtakes a book, and the amend that has brought its start forward".
