# A cover rested on another crew's waiting request

**Found by** seed 284 of `sim --holds`. A covered book was rejected with `no_rights`, and had the breach `unfounded`.

**Cause.** A crew may give another name's id as its request only once a write has that id. In the camp's view a waiting write had it. The book was urgent, passed that write, and found the id free.

**Fix.** Such a book is not covered until that write has committed. It also depends on that write, so the primary doesn't let it pass.

**Test.** `booking.TestABookForARequestThatIsStillWaitingIsNotCoveredAndDoesNotPassIt`.
