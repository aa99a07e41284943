# An archive ended the open streams at a camp

**Found by** a tester (a model), in 0.4.0.

**How it showed.** When a camp forgot a season, 8 to 10 of 10 streams with a prefix died with 410, though they had missed nothing.

**Cause.** To forget, a replica starts over, which ends its streams. A quiet stream had last sent its position up to 10 s before, so it resumed from before the archive.

**Fix.** A stream ends with its position. The libraries also try their other replicas after a 410, and fail only when all have said so.

**What remains.** In a trial with 80,000 standing bookings, a camp came back 80,000 commits behind with 100,000 waiting writes, and both a stream of the log and one with a prefix went on. With one booking and 120,000 commits, the camp took the base in the place of the log, and both got 410. That is true there, since the camp never has those commits. To send them for an open stream would let any reader put a whole season on the link. A client that has a voter's URL goes on there.

**Tests.** `TestAStreamEndsWithItsPosition`. In `client/testdata/scenarios.json`, which all three libraries run: "a stream whose position one replica has archived goes on at another".
