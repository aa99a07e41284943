# The description of `/v1/positions` forbade what the route took

**Found by** `.ci/conformance`, after [bad reports had stopped refusing their request](bad-reports-stopped-the-feed-or-went-unnamed.md). No release has it.

**How it showed.** A report without `resource` broke the schema, and got 200.

**Cause.** The schema still asked every report to be a sound `Move`. And an unknown field was refused only if no bad value came before it.

**Fix.** The schema admits any report that has no unknown field, and the route always looks for one. The check now also allows this route its 413 for too many reports, and `dry-run` the 400 for a made-up mark that `submit-batch` has.

**Test.** `.ci/conformance`, and `api.TestABadReportIsNamedAndStopsNoOther`.
