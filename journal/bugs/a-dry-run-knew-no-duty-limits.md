# A dry run called shifts free that a duty limit refused

**Found by** three testers, all models.

**How it showed.** `import --dry-run` said that three rows were free. The import refused two, and left them as unfilled requests.

**Cause.** The command had its own copy of the check, from before there were limits.

**Fix.** The copy is gone. `POST /v1/dry-run` decides the books with the rules, on the view that a plan's steps use, so each sees the earlier ones and nothing in the state changes. A private overlay was the other way, but it shares rows and names with the live one.

**Cost.** The command needs a replica of 0.4.1 for a table of shifts.

**Test.** `TestADryRunAnswersAsTheBatchThenIs`, `TestADryRunAgreesWithTheImportAndBothWarn`.
