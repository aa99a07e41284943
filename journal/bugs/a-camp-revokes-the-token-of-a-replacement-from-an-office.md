# A camp revokes the token of a replacement that an office has enrolled

**Found by** a tester (a model) that tried the mends of access for release 0.4.1. Release 0.4.0 has it too, and it is still open.

**How it shows.** An office enrols a dead laptop's replacement, whose crew books on the road. `revoke replica` with the dead key, at the camp's server, rejects that booking and shuts the new token out.

**Cause, as read in the code.** `lastTokenAt` takes every laptop of its own site to have been enrolled there. Only a voter has a log to search, or says when it has heard a key.

**What failed.** We dropped the test of the site, and let any replica give `enrolled_by` from its census. Unit tests of both passed, but the script still showed the bug, and an end-to-end run of the revocation tests failed. We had no time to trace either, and undid the change. It could not have been whole anyway, since only a voter saves its census. The time in the machine's own certificate would serve everywhere.

**Test.** [The script](../../known-bugs/access/camp_revokes_the_token_of_a_replacement_from_an_office.py) is expected to fail.
