# A result names the rules' revision only where that matters

**Decision.** A committed result carries the revision of the rules only if a mended rule had a say in it. An ordinary book, edit or
move carries nothing, so the usual commit has the same bytes as in 0.3.1 and stays on the fast path of applying. A stamp is an attribute of 3 bytes.
We would undo this if a release changed a rule that most writes meet: that release should take a new rules level.

## The problem

Release 0.4.0 mends rules without a new level, which it can because replicas only apply effects. But `audit` decides every commit again,
and would call a true result of 0.3.1 a mismatch. In a rolling upgrade the two releases can take turns as the primary, and 0.3.1 writes nothing that says so.

## The options

These were weighed by reading the code. Only the last was built.

| | Cost | Fault |
|-|-|-|
| Stamp every result. | 4 bytes in the columns, on a commit of about 7. Every commit leaves the fast path, which takes no attributes. | Too dear. |
| Stamp a primary's first commit. | Nothing. | A primary of 0.3.1 that takes over doesn't end the run, so its commits pass for ours. |
| Stamp the first commit of each block, or of each second. | Little in a flood. On a quiet day nearly every commit is such a one. | As dear as the first, over a season. |
| Stamp now and then, with the length of the run so far. | Nearly nothing. | The newest commits belong to nobody, and those are the ones that an audit is run for. |
| Use the unused `Need` of a result without a cause. | Nothing. | A field with two meanings, and plans use it already. |
| Stamp where a mended rule has a say. | 4 bytes on rare commits. | Each mended rule must say so. |

## How the audit uses it

It decides each write with its own rules. If those stamp the result and the log has no stamp, an earlier primary has decided it. The audit then
checks what needs no rules, applies the recorded `row`, and counts the commit as `earlier`. It does the same with a revision above its own. Every other commit is compared strictly.

So it still executes nearly all commits of 0.3.1, which a stamp on every result would have given up. To stamp too often is safe, since it costs
only bytes. To forget a stamp shows as a false mismatch on an old log.

The audit can't tell a primary of 0.3.1 from a later one that has lost both a mended rule and its stamp. The count of `earlier` commits would then grow after the upgrade.
