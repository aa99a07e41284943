# A laptop that was catching up covered a slot that its server had covered

**Found by** a tester (a model), on real processes.

**How it showed.** A laptop started or woke in a dark camp, and fetched the camp's backlog at 5 Mbit/s. Meanwhile it told a crew that a slot was covered, which the server had covered for another. The second booking was rejected at the return.

**Cause.** The server's loan of the hold comes in its status, ahead of its writes. A replica asked whether it lacked writes of its site only after it had been low on disk.

**Fix.** A replica gives no cover until its view has the writes that its server named as their link opened. It gives none either while the server counts over 32 waiting writes more than the view has, which covers a link that stays open and falls behind. An urgent write queues while the log lacks those writes, since it could pass a covered one. Only a server's word counts, so a stolen laptop can't stop a camp's covers.

**Cost.** A laptop that joins a camp with a hold gives no covers, and sends nothing ahead, until it has the backlog.

**Test.** `TestALaptopCoversNothingWhileItsServersWritesAreOnTheirWay`.
