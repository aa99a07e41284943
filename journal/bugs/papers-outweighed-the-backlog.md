# With many crews, papers outweighed the writes

settle-6. Each pair of a token and a stream has papers of its own. A link forgot them all at 4,096, and sent them again, and a message's quota didn't count them. Each set also had its receiver derive the stream again, for a millisecond.
So 200,000 writes of 300 crews at 17 replicas took 13.5 MB, in messages of up to 253 KiB.

A link of version 2 now remembers 32 MiB of papers, which is some 35,000 sets. Between sites, new papers count toward the quota. A stream is derived once. The same writes take 1.5 MB, in messages of up to 47 KiB.
`origin.TestTheBacklogOfManyCrewsHasItsPapersOnceAndInShortMessages` shows it.

The cost: a member can make one link hold 48 MiB of papers, where it was 32. Links to release 0.1.0 and carried files keep the old limit, since that release would refuse more.

The meter by which `torture` judges P7 allows 48 bytes for a write that goes up. That load took 50 to 64 before, and took 43 in one run of 150 s afterwards, so the allowance stays.
The meter also used to allow those bytes for writes that a voter held already, and so could not notice waste in a long run. It no longer does (`torture.TestWritesThatAVoterHoldsBuyNoTime`).
