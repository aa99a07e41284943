# Leaving the form during a slow save changed what was saved

Found by the review of the page as a crew uses it, at 28fc2a94. A replacement became a second booking, and 14 shifts became one booking.

**Cause.** The form was read again after the check for a double booking, and leaving the view had reset it.

**Fix.** The whole write is built before the first wait. Its answer leaves a form alone that has since been put to another purpose.

**Test.** `TestLeavingTheFormChangesNothingThatIsSaved` in `internal/lab/demo`.
