# Change dropped edits

Found by the review of the page as a crew uses it, at 28fc2a94. A fallback that was removed along with a change of a label stayed. Unticked tags came back, an unsent change of a label could not be taken back, and a booking with an unsent cancel could be changed.

**Cause.** The form compared only slots, and of the unsent writes it read only the needs.

**Fix.** It sends the needs whenever their fields were touched, and starts from the tags and labels last asked for. A booking that is being given back offers no edits.

**Test.** `TestChangeStartsFromWaitingEditsAndSendsAllOfItsOwn` in `internal/lab/demo`.
