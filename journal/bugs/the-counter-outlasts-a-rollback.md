# The counter outlasts a rollback (open)

A tester (a model) found it on real processes. The only voter stopped, got a disk snapshot, and committed under release 0.4.0, which knows no counter. The disk was put back without a reboot. This release found a log that fitted its counter, started warm beside a dark camp, and made T-14 final twice.

We found no fix. Release 0.4.0 leaves its traces only on the disk, so disk and memory are then just as after a stop and a pause. A counter that expires would narrow the gap and not close it. To drop the counter at each clean stop would make every restart of the only voter wait for all sites, and would miss a crash before the rollback.
The runbook now has the counter deleted at a rollback, which is a remedy and no fix.

`known-bugs/voters/counter_survives_a_rollback.py` shows it.
