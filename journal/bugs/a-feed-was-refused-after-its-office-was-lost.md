# A feed was refused everywhere after its office was lost

**Found by** a tester (a model) of the clients. Release 0.4.0 has it.

**How it showed.** An office took one of a feed's moves while cut off, and went down. The other offices answered every later report of that session with 503.

**Cause.** The route looked its units up within the whole session, as a read does.

**Fix.** It looks with the part of the session that is at hand. A move has its time, so one that is made without knowing of another does no harm. A replica that is behind doesn't call a unit unknown, but says that it has not heard of it.

**Test.** `api.TestAReportWaitsForNoSession`.
