# A repeated `voters remove` took out the successor

A tester (a model) replaced a voter with a machine of the same name, retired the old one, and then also ran `voters remove NAME`, as `invite --replace` had said. That removed the new machine for good.

A name meant whoever had it just then. The command now asks for the key if a removed voter had that name. `TestDeadVoterIsReplaced` shows it. The API's route and `--lost` still go by the name alone, since programs and `status` use them so.

**Again, at a newer voter.** The next tester (a model) sent the repeat to the successor itself, and to a voter that had joined since. Neither had met the removed key, and the roster has no names. They now ask the census too. That has nothing under a replica's own name, so a voter takes a removed key of unknown name for its predecessor's. `retire` removes its voter by key, or that guard would refuse it. `TestASuccessorRefusesItsOwnRemovalByNameAndCanRetire` shows both.

A third tester sent it before the census had come. So for its first minute a voter takes such a key for that of any name.
