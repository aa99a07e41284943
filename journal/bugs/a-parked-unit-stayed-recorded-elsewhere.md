# A parked unit stayed recorded elsewhere

**Found by** two testers (models), one following the manual and one trying other products' bug reports. Release 0.4.0 has it.

**How it showed.** A helicopter landed nine minutes and 30 km after a recorded report, and was switched off. Three hours later searches still measured from the air.

**Cause.** Age was the time between two reports, and nothing looked at a kept report again.

**Fix.** The replica records a report once that is itself old enough. [The decision](../positions.md#a-unit-that-falls-silent) has the other options.

**Test.** `api.TestAParkedUnitIsRecordedWhereItStands`. The two older tests of reports sent hours of them at once, which now look like parked units, so they move the replica's clock along.
