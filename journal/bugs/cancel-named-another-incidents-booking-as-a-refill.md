# `cancel` named another incident's booking as a refill

**Found by** following a lead of a tester (a model), in the fixes for 0.4.1.

**How it showed.** After a crew had acknowledged the divert of Pine's E-8, its cancel exited 3, and told it to give back Cedar's E-8. It missed a refill that was spelled `e-7`, and `--rewrite` exited 3 though it had erased what was asked.

**Cause.** The search among the crew's bookings compared only the request's number, byte for byte.

**Fix.** It compares the incident too, and both as the rules do. With `--rewrite` a refill is only a warning.

**Test.** `TestARefillIsOfTheSameIncidentAndDoesNotFailAnErasure`.
