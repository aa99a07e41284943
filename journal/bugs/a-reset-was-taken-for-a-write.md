# TypeScript took a reset for a write

**Found by** a tester (a model), in 0.4.0.

**How it showed.** `resetSession` got 400 when it moved to another replica. The tester also saw that Python didn't set `keep` where a write had `None` for it.

**Cause.** Any request with a body counted as a write, and so declared its retry. Python looked only for a missing key.

**Fix.** A request says whether it stores something, and Python takes `None` for absent. The other libraries were right.

**Tests.** In `client/testdata/scenarios.json`, which all three libraries run: "a reset is no write, and declares no retry" and "keep is set if it is null".
