# A thief who went on from a voter's chain left writes that no voter would take

disk-16. A voter that is cut off signs for the writes that it passes on. A thief whose own write had been signed so could sign his next, in another name, as if it continued the voter's chain.
A relay took both. Toward a voter it keeps only the last signature of a chain, so the thief's then stood for a write whose warrant the relay had never seen, and the voter refused the stream.

Until the first voter came back, those writes stayed tentative. A camp server that had them would have gone on saying that it had a backlog, which keeps its camp's holds in force.

A relay now begins a new chain wherever a voter's papers give way to others, so the voter's signature goes along. Honest writes never do that within a chain, so it costs them no byte.
`TestAThiefWhoGoesOnFromAVotersChainLeavesNothingThatVotersRefuse` shows it. A relay of release 0.1.0 still drops the signature, until it is upgraded.

[The mend of xthief-3](at-level-1-a-cut-off-voter-passes-on-stolen-writes.md) opened another way to the same end. A thief began a chain with the mark that binds it to one set of papers, and wrote in it for another author.
A relay took that, and passed it on under that author's papers, which everybody refused. Only a voter's chain may now have the mark. `TestAThiefWhoStartsAChainAsAVoterDoesLeavesNothingThatVotersRefuse` shows it.
