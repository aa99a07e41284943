# What a fleet's file leaves out

The gap that this note describes [has since been closed](bugs/import-undid-changes-elsewhere.md), and the warning is gone.

**Decision.** `import` reads the fleet, and fills in the tags and the service state that a row leaves out. If the row then changes nothing, it is not written. If it changes only the position, and rules level 2 is in force, it is sent as a `move`.

**Figure.** In `TestImportLeavesAloneWhatTheFileLeavesOut`, two broken dozers stay out of service. In `TestImportThatMovesAResourceUndoesNoChangeOfService`, so does one that a cut-off camp moves. Each test fails without its mend.

**What would undo it.** An operation that changes any chosen fields of a resource. `import` would then need no read, and the gap below would close.

## The problem

A list of positions has no `in_service` column. Since `put_resource` replaces all of a resource, importing one returned every broken unit to service, and removed all tags.

Filling the gaps is not enough. A cut-off camp has not heard that a unit has broken down, and its import commits later, so it would still win. Leaving out unchanged rows removes most of that risk.
A `move` removes it for a unit whose position alone is new. One whose kind or tags the file changes can still be returned to service in this way, and `import` warns of that when its replica is cut off. We also weighed refusing such an import, but a camp must be able to move its units without a link.

## Why the checks missed it

Each put did just what the rules say, so no checker of histories could object. The tests of `import` used only new resources.
