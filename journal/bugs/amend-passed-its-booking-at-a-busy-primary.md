# At a busy primary an amend passed its own booking, and was rejected for good

reads-2. A crew's writes had come to a second camp behind their own camp's costly backlog. The crew amended there and was answered `booked`. The primary put the first camp's writes off, decided the amend
first, and rejected it as `not_arrived`. A cancel with `if_version`, a divert, a move behind its `put_resource`, and a book of a slot that a waiting cancel had freed went the same way.

Turns went by site alone. Now the rules say which rows a write may change and which it depends on (`booking/depend.go`), and a write that depends on one that was put off is put off too, with the rest of its site.
It waits only for writes that were taken before it, so the oldest can always go on. `bayou.TestNoWritePassesOneThatItDependsOn` and `bayou.TestAWriteThatWaitsForAnotherSiteKeepsItsOwnOrder` show it.

The cost is that such a site waits for the other's backlog as far as the write that it needs, and that the primary reads a write up to twice more while sites take turns.
We did not move just the one stream into the other site's queue, since that would break the order within its own site. Nor does every write wait for its author's earlier ones: one busy dispatcher would hold all sites up. [Only its session waits with it](a-shared-name-made-other-sites-wait.md).
