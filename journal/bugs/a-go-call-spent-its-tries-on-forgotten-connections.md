# A Go call could spend all its tries on forgotten connections

**Found by** the review of the clients at 28fc2a94, by reading. It was not shown on real processes.

**Cause.** A silent connection was closed, but the next try took another from the same pool. A router that restarts forgets them all.

**Fix.** Silence closes the idle connections too. Python's and Node's expire within seconds.

**Test.** `TestACallSpendsOnlyOneTryOnForgottenConnections`.
