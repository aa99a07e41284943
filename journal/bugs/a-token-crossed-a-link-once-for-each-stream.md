# A token crossed a link once for each stream that it wrote in

backlog-2. This was left of [settle-6](papers-outweighed-the-backlog.md). Each pair of a token and a stream has papers: the replica's certificates, one signature, and the token's grant. Only the signature is new, but all of it was sent.
After five minutes of `torture`, a camp's 462,816 writes had 43,731 sets of papers for 1,510 tokens. At 220 bytes a set, those were 20.8 of the 48.0 bytes that a write took.

Between sites, the link's coder now remembers the certificates and the grants (`wire/column/papers.go`). The same papers take 86 bytes a set, and a write 35.4. The receiver puts each text together again, and checks it as before.
`origin.TestATokenCrossesALinkOnceHoweverManyStreamsItWritesIn` shows it.

The cost: link version 2, which is unreleased, has changed. Links to release 0.1.0 and carried files are as they were. The parts count toward the 16 MiB that a link may learn.
