# A relief is not told of an incident from before its handover

A model found it with `emberlab stories`, in story 22030973. **It is open.**

**How it showed.** Dispatch handed a booking to a relief in a dark camp, and the relief amended its slots there. The office meanwhile moved the booking to another incident. After the return the relief had no change on its list, and went on under the old incident. The timesheet billed the new one, with the mark `in_doubt`.

**Cause.** The office's edit commits first, and so is news only for the first crew. The handover is news for the relief, but the relief's own amend replaces that answer.

**Why it is not mended.** A handover doesn't record the labels that its camp showed. To let every assignment outlast the new owner's edits would change every list of changes, and we had no time to test that.

**Test.** `known-bugs/rules/heir_is_not_told_of_an_incident_that_changed_before_its_handover.py` is expected to fail.
