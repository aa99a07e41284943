# `cancel --keeping` missed a change that was made before the command

**Found by** a tester, a model, on real processes.

**How it showed.** `unfilled` showed a double, and a colleague cut one half down to two hours. The cancel of the other half went through, and the crew had no unit and no request.

**Cause.** The command read the version when it ran, and asked only for any time to come.

**Fix.** A half that has ever been edited must still have all the spare one's time to come. Otherwise the refusal gives `ID/VERSION`, with which the user can agree to it. To ask for the version always would have been simpler, but a bare id would then still have been unsafe.

**Test.** `TestKeepingNoticesAChangeBeforeTheCommand`.
