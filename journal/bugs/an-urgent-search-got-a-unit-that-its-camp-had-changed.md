# An urgent search got a unit that its camp had moved or changed

**Found by** a tester, a model, on real processes. We found the three cases of the incident and the limits by reading.

**How it showed.** A camp's dispatcher moved a tender 300 km, and took a tag off an engine. Two urgent searches became final with just those units.

**Cause.** The hint named only units that waiting writes take out of service. Likewise an express copy passed its incident's new place, a limit that bound a unit since a waiting put, and a limit that its camp had not heard of.

**Fix.** For a write with a search the hint names every unit that is moved or put, and the primary declines a copy that gets one unshown. The next two cases queue at the camp. For the last, the hint has a sum of the limits that the camp knows for the write's units, where 0.4.0 doesn't read. The model and the independent check now allow that reason for a decline.

**Test.** `TestAnUrgentWriteHarmsNoWaitingWrite`.
