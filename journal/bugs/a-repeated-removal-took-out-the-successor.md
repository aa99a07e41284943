# A repeated `voters remove` took out the successor

A tester (a model) replaced a voter with a machine of the same name, retired the old one, and then also ran `voters remove NAME`, as `invite --replace` had said. That removed the new machine for good.

A name meant whoever had it just then. The command now asks for the key if a removed voter had that name. `TestDeadVoterIsReplaced` shows it. The API's route and `--lost` still go by the name alone, since programs and `status` use them so.
