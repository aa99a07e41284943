# Registering an incident on the page erased another site's priority

**Found by** a tester, a model, on real processes.

**How it showed.** An office registered a fire with priority 1, and a dark camp's page registered it with only its place. It then had none.

**Cause.** The form sent `leave` only for an incident that it knew. `incident put` sent it always.

**Fix.** A new incident without a priority leaves that field, from rules level 6.

**Test.** `TestRegisteringAnIncidentKeepsThePriorityThatAnotherSiteGaveIt`.
