# The timesheet's warning came from a camp

A tester, a model, found it in release 0.4.0.

**How it showed.** With `--url CAMP --url OFFICE`, the timesheet lacked a dark camp's hours and gave no warning. By reading, it also gave none for writes that waited at the exporting voter.

**Cause.** The log failed over to the office, but the status had come from the camp, which knows of no other site.

**Fix.** The export passes over replicas that lack the whole log, and asks one for everything. It names its own waiting writes, unless as many have committed while it read.

**Test.** `TestTheHoursGoByTheStatusOfTheReplicaThatHasTheLog` and `TestTheHoursNameEachSiteWhoseWritesTheyMayLack` in `cmd/emberline`.
