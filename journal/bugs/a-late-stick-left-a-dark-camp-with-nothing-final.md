# A late stick left a dark camp with nothing final

**Found by** a tester (a model) of the operator's tools, at release 0.4.0. A mislaid stick had a commit that a force then gave up. The camp went on with new sticks. When the old one was read, the camp took it for a second log and called nothing final, whatever it read afterwards.

**Cause.** A file could begin a dispute, however old it was, but only a link could end one.

**Fix.** The newest file decides. One of another log is refused without an alarm if a voter has since written a file with this log. A file with this log that a voter with a primary has written after the meeting ends the dispute, as half a minute in touch does.

**Test.** `replica.TestTheNewestFileDecidesWhetherThereAreTwoLogs`.
