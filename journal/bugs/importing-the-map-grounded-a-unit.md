# Importing the map grounded a unit for good

**Found by** a tester, a model, on real processes.

**How it showed.** An outage of two hours became `in_service: false`. The present booking's `state` replaced the attribute of that name.

**Cause.** The map's `in_service` is about this minute, and the importer took each other property for an attribute.

**Fix.** The map has `out_until` during a service window, and the importer then takes no word on service. It reads `attributes`, passes over the booking's fields, and leaves a position that has `seen_at`. It goes by each feature's properties, since a GIS drops the map's `cursor`. Trying the other exports showed that an attribute with two spaces, or a name such as `rate_`, also came back changed. So did `4000` as `4,000` or `4000.0`, and an accent in another Unicode form, among 217 variants of four files as spreadsheets save them.

**Test.** `TestEveryExportImportsToNoChange`, `TestAMapThatAGISHasSavedSaysOnlyWhatTheUnitsAre`, `TestAnExportedFleetChangesNothing`, `TestASpreadsheetsFormOfAValueIsNoChange`.
