# A column called Speed (km/h) was not read

**Found by** a tester, a model.

**How it showed.** The column was imported without a word, and the warnings still reckoned 100 km/h for an aircraft.

**Cause.** That heading becomes the attribute `speed_km_h`, and the warnings read only `speed_kmh`.

**Fix.** They read either. To rename it at the import would have missed the fleets that have it already.

**Test.** The test of journeys in `internal/warn` gives the speed under both names.
