# An old machine passed for its own replacement

**Found by** a tester (a model) that tried the mends of access for release 0.4.1.

**How it showed.** A truck's replacement was dark, and its old machine ran again. An office that had lost its data folder counted only the old one, and its timesheet gave no warning. A voter that had been upgraded from 0.4.0 did the same, and its force gave a final commit's number out again.

**Cause.** A machine counts as replaced if a namesake was first heard after it was last heard. "First" was when this voter made the entry. Voters didn't pass that on, and release 0.4.0 kept neither the time nor the old key.

**Fix.** Voters tell each other for how long each key has been known, and keep the earliest time. A truck that 0.4.0 listed is never taken to be replaced.

**Cost.** A census report has the optional key 16, between voters only, which 0.4.0 ignores. When a truck from before the upgrade is replaced, its old key must be revoked or retired to end the timesheet's warning and the force's question.

**What is left.** A laptop or a server that was replaced under 0.4.0 can still hide its dark replacement when it runs again. The rule for trucks would have made holds wait for every dead laptop that has been replaced. The right order is that of the certificates, which reports don't carry, and there was no time to add it. We have only read this in the code.

**Tests.** `TestAnOfficeThatHearsOfNamesakesAtOnceCountsBoth` and `TestAnUnknownKeyDoesNotHideATruckThatAnEarlierReleaseListed` in `internal/replica`.
