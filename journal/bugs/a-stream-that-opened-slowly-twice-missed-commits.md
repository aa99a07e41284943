# A stream that opened slowly twice missed commits

**Found by** a tester (a model), in the fixes for 0.4.1.

**How it showed.** Behind a proxy that held each connection for 8 s, a stream missed the first 3 of 19 commits.

**Cause.** The library reckons [`waited`](a-stream-missed-commits-while-it-opened.md) as it sends, and the replica counts back from when it gets the request. Only a first opening was checked for slowness, and only by itself, so two delays of 2 s passed too.

**Fix.** There is one check for every opening: the time since the caller asked must be within 3 s of what the request has said. Otherwise the stream is opened again, and adds the time that this opening took. Each further round needs an opening that is 3 s slower still, so the client's patience bounds them.

**Cost.** Such a stream may begin earlier by the length of one opening.

**Tests.** In `client/testdata/scenarios.json`, which all three libraries run: "so does one whose replica was slow to open it", which now expects that allowance, and the two after it.
