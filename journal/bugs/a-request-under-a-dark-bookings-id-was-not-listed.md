# A crew's request under a booking that lay in a dark camp was refused, and not listed

**Found by** a tester, a model, before release 0.4.0. It was a known issue there.

**How it showed.** A camp's dispatcher had booked for a crew. The crew drove to an office, and asked again under that booking's id. Its book was refused as `no_rights`, and dispatch saw no request.

**Cause.** The primary can't tell a dark booking's id from one that a crew has guessed in order to take it, so the refusal is right. But it left no need.

**Fix.** From rules level 6 the need is listed under the refused book's own id. At first the row had no number. A tester, a model, then showed that a replica of 0.4.0 took that result for another write's, and answered a retry with 409: the level doesn't stop an old replica from following. The row now spells the id out, which that release accepts unless the other id has no counter.

**Test.** `TestARequestIsListedThoughTheOfficeLacksTheBookThatItNames`, for a book and for a step.
