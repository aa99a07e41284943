# A stream that was opened after two writes missed the first one's result

**Found by** a tester (a model), in 0.4.0.

**How it showed.** A write was answered `booked` and then rejected. After a second write, a stream with `client` and the latest token never told of the first.

**Cause.** The stream resumed from the session's commit, which any later answer moves past results that the client was never given.

**Fix.** The token keeps `Owed`, the first commit that may have such a result. A stream with `client` starts there, and clears it. Release 0.4.0 reads such tokens, and drops the field.

**Not chosen.** The same for a stream of the whole log, which would then repeat everybody's commits since a program's first write.

**Cost.** Two to six bytes in a token. A result that the program has read by its id may come again as an event.

**Tests.** `TestAStreamOfAClientHasTheResultsThatItsSessionHasPassed`. `TestEveryReadCanBeStale` compares whole tokens, so the one that it makes up now has the field.
