# Choose… opened with the search that had just failed

**Found by** a review of the fixes after 28fc2a94. It also dropped the request's condition, so widening the search could book a unit that did not suit.

**Cause.** The card gave the form the request's own search, and the form keeps only what it has fields for.

**Fix.** The form gets the wider search that *Fill* uses, and carries the condition along. Both keep the note of a diverted booking.

**Test.** `demo.TestChooseFillsTheRequestWithAWiderSearchAndItsCondition`.
