# Bulk actions gave no warnings

**Found by** two testers, both models.

**How it showed.** `import`, `book --repeat`, `fill --all` and *Apply* booked a misspelt incident, or a journey of 400 km with no time for it, without a word.

**Cause.** A batch got no warnings, and no client made up for that.

**Fix.** A batch of up to 1,000 gets them, found in turns after its writes are stored. The commands send no larger ones, and print each warning once. A replica with no incident and no limit still looks only once a second.

**Test.** `TestADryRunAgreesWithTheImportAndBothWarn`, `TestADryRunAnswersAsTheBatchThenIs`.
