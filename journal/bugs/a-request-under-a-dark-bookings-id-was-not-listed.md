# A crew's request under a booking that lay in a dark camp was refused, and not listed

**Found by** a tester, a model, before release 0.4.0. It was a known issue there.

**How it showed.** A camp's dispatcher had booked for a crew. The crew drove to an office, and asked again under that booking's id. Its book was refused as `no_rights`, and dispatch saw no request.

**Cause.** The primary can't tell a dark booking's id from one that a crew has guessed in order to take it, so the refusal is right. But it left no need.

**Fix.** From rules level 6 the need is listed under the refused book's own id. It takes the level because a replica of 0.4.0 would take that result for another write's, and answer a retry with 409.

**Test.** `TestARequestIsListedThoughTheOfficeLacksTheBookThatItNames`, for a book and for a step.
