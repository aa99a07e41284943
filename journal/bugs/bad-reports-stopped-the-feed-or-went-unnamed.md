# Bad reports stopped the feed, or went unnamed

**Found by** a tester (a model) that tried other products' bug reports. Release 0.4.0 has it.

**How it showed.** One report with `null` for its position had the whole request refused. One with a lost minus sign put a tender in China for ten minutes. One dated 2007 was dropped in silence, and one of 200 days ago moved a unit that had just been imported.

**Cause.** The route refused at the first malformed report, and of the well-formed ones doubted only 0,0. The test for far places was in the importer, above the API.

**Fix.** Each report is read by itself, and the answer names those that are dropped. The test for far places has moved to `internal/area`, where the importer and the route both ask it. A false fix that is near enough to be believed was replaced at once by a report that no unit could have reached from there, but [that is undone](the-trackers-mends-broke-sound-feeds.md).

**Cost.** A unit that is flown 2,000 km from the whole fleet with its tracker off needs one `move --far`.

**Test.** `api.TestABadReportIsNamedAndStopsNoOther`, which replaces the checks for 400, and `TestAFalseFixNearTheFleetDoesNotKeepOutTheNext`.
