# A stolen camp server could keep its laptops' writes from ever committing

security-8. A laptop took its own server's writes without checking their signatures. A stolen server gave it 12,288 forged ones, which it saved and offered first on every link.
The receiver ended a link on which more than 8,192 streams had failed, so the laptop's own writes never came up. Even one forged write stayed in its view for ever, and kept out the real write with that name.

The shortcut is gone: every replica checks every signature, also on what a voter sends to a camp, where a stolen voter could have done the same. So there is no forged write to drop later.
A checker whose list of refused streams is full now forgets it and goes on, since such a stream fails again. `TestNobodyIsBelievedAboutASignature` and `TestLinkOutlastsAnyNumberOfStreamsThatFail` show it.

The cost is about 80 µs at each laptop for each request that reaches it as a tentative write, outside its lock: some 16 s of CPU for a backlog of 200,000 single writes, shared among half its cores.
A laptop without a server always paid that. Forged writes that a laptop took under an earlier release stay on it, but hold nothing up.
