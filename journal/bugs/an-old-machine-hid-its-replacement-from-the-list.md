# An old machine hid its dark replacement from the list of replicas

**Found by** a tester (a model).

**How it showed.** A replaced server ran again. Its replacement was dark with a booking, and neither `replicas --problems` nor the timesheet's warning named it.

**Cause.** The list kept one row for each name, that of the machine heard last.

**Fix.** It has a row for each machine of a name that is in use. The next tester found that the metrics then kept the wrong one of two rows with the same labels. They now have the more silent.

**Tests.** `TestAServersOldMachineDoesNotAnswerForItsReplacement` and `TestMetricsShowTheMoreSilentOfTwoNamesakes`.
