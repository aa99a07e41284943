# The handover named one unit for all lost fills

**Found by** a tester, a model, on real processes.

**How it showed.** Three lost fills of three units were each listed as having asked for the last.

**Cause.** Writes are first skimmed in scratch space. The item that was kept took its `Was` from the skimmed one, whose slots the next write overwrote.

**Fix.** A refusal keeps the slots of its own decoding.

**Test.** `TestAHandoverNamesTheUnitOfEachLostFill`.
