# Incidents, attributes, telling and narrow rights

**Decision.** Each part of rules level 5 is a row or a field that is absent until it is used. No stored row of an earlier level has changed. [spec/agency.md](../spec/agency.md) has the rules, and [duty-limits](duty-limits.md) the largest part.

**Figure.** On the usual mix, 200,000 writes give the same results byte for byte as before the level, with the same 5.9 allocations a write.

**We would undo** the register's plain lists if incidents were put many times a second. Each put copies the list, and makes the parallel draft start again.

- **The register** of incidents and limits is two sorted lists that are copied when they change. A change counts as one to everything, so no footprint has to name an incident.
- **A search says that it may measure from the incident** in a field of its own. Working that out from the other fields would have changed how an old write is coded again from its columns.
- **A priority** is read only by lists and offers. The list of unfilled requests makes one pass over its index for each priority, so changing a priority rewrites no row.
- **Attributes** lie beside a resource's row, whose layout is frozen, and are superseded by themselves. Our conditions have no maps, so `attrs.NAME` takes its type from where it stands.
- **`told`** adds one more [open answer](open-answers.md), which only dispatch's list counts. The first design kept a fingerprint of what was told, and missed a booking that then went back to what its crew was first shown.
- **Narrow rights** are below those of a crew, so each check that says "at least a crew" refuses them without knowing of them. Release 0.3.1 can't read a tracker's grant, and holds up that one replica's writes.

## Why level 3 is still decided

Raising `LevelMin` would delete some 50 branches, and the restating of worked time in the command line and the page. That was safe for earlier levels, because no link was made with a program that decided them. Release 0.3.1 links with this one and may be at level 3. From reading the code:

- Its replicas learn a level only from a committed `upgrade`. A camp's server that takes the level for 3 never answers as a keeper, while a primary at 4 waits for it. The timesheet also goes by that commit. So the primary would have to write the `upgrade` itself, before anything else, and a voter has no right to.
- While the primary is still 0.3.1 at level 3, an upgraded laptop would no longer restate worked time, so its amends would erase hours.
- `audit` could no longer execute the commits of level 3.

It becomes one constant and a deletion in the first release that makes no link with 0.3.1, apart from the timesheet.
