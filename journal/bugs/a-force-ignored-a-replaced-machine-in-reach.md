# A force ignored the later commits of a replaced machine that was in reach

A tester (a model) restored a voter elsewhere, and started the old machine before the force. That one had a later final booking. The force passed without naming any site, and the tender became final twice.

A link to a replaced machine is set aside, and the list of sites left such links out. Its office now counts as having shown those commits, so the force is refused until that office is given up. The commits are still not fetched: to keep them, `reclaim` the old machine. `TestAForceMustNameTheOfficeOfAReplacedMachineThatHasLaterCommits` shows it.
