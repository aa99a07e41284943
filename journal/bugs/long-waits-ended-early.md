# Long waits ended early

**Found by** a tester (a model), in 0.4.0, and an earlier review for the clean stop.

**How it showed.** With a wait of 120 s, `report_positions` returned no results after 50 s, and `result` threw 404. A replica that stopped cleanly ended any wait at once.

**Cause.** The libraries counted parts of 50 s, and took each answer for the end of one. A repeated report has no results, which passed for "all are final".

**Fix.** A wait has a deadline, from the first answer that is not final. Until then a 404 or a failure doesn't end it, and an answer that comes early moves it to the next replica. A report is sent once, and the rest of its wait is for its ids. A replica may have a reason to answer early every time, as for an archived write, so early answers use up the call's attempts.

**Cost.** A report that outlasts its first part takes one request for each move.

**Tests.** In `client/testdata/scenarios.json`, which all three libraries run: "a long wait is asked for in parts", and the six after it. The first replaces a test in each library whose stub answered at once, which now means that the replica is stopping. Also `TestAWaitThatAStoppingReplicaEndsGoesOnAtAnother`.
