# A spare code enrolled a revoked truck again

**Found by** a tester (a model) that tried other products' bug reports on release 0.4.0.

**How it showed.** A truck was invited twice, joined with the second code, and was revoked. The first code then gave a new key and a working token in its name.
Another tester (a model) invited `k1` and then `K1`, and both joined. It also invited a camp at the site of a truck that had not yet linked, and a truck named `admin`.

**Cause.** Nothing related one invitation to another. The checks of spelling and of sites were made only by the command, against the replicas that had linked. Nothing compared a machine's name with those in tokens.

**Fix.** An invitation or an enrolment deletes the earlier codes of its name, in any case. An invitation also deletes those that would make a camp and a truck share a site, and is refused if that machine has joined. A truck or a server gets the name in a working token only with `--replace`.

We first thought of refusing any code that is older than its name's last revocation, which would also reach the codes of other inviters. That breaks the usual order of `invite --replace`, `revoke` and `join`. So a code at another inviter still stands until it expires.

**Cost.** Each invitation and enrolment lists the inviter's folders of codes and answers. A process reads each file once.

**Tests.** `TestANameHasOneCodeAtATime`, `TestNamesDifferInMoreThanCase` and `TestACampAndATruckShareNoSite` in `internal/enrol`, and `TestAMachineTakesNoPersonsName` in `internal/lab/e2e`.
