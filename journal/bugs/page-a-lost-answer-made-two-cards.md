# A booking whose answer was lost had two cards

**Found by** a tester (a model), in Chromium on release 0.4.0.

**How it showed.** It was both "Not saved yet" and "Final", each with *Cancel booking*.

**Cause.** The outbox and the list were drawn without a look at each other.

**Fix.** A waiting write whose id the list shows is marked as arrived. It is still sent again for its answer, but nothing calls it unsaved.

**Test.** `demo.TestABookingWhoseAnswerIsLostHasOneCard`. `TestLostAnswersBookOnce` had asked for the second card, and now waits for the answer instead. `TestRefusalDoesNotSpeakForAnUnansweredAttempt` also looked for that card, and failed when the list came first. It now holds the list back until it has seen the card.
