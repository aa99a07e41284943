# At rules level 1, a voter that was cut off passed on a stolen voter's writes

xthief-3. [The fix of thief-1](cut-off-voter-passed-on-a-stolen-voters-writes.md) worked only from level 2 on. Release 0.1.0 can't check a signature that covers the sources, and a voter of that release
would have refused an honest write that a camp held under one. So at level 1 nobody noted any, and a forged write in any name committed when the cut-off voter returned.

Release 0.1.0 ignores what follows the certificates in a voter's papers, and lets a chain start anywhere. So at level 1 a voter now notes the sources too, and puts a marked hash of its papers at the start of the chain.
The old release finds an ordinary signature, and today's refuses a marked start under any other papers. Each such write is signed alone, since a relay could hide the start of a longer chain.
`TestAtLevelOneAVoterKeepsOnWhoseWordItHasAWrite`, `TestNoRelayCanHideTheSourcesOfALoneWriteBehindAnother` and, beside the real 0.1.0, `TestAtLevelOneACutOffVoterPassesOnOnlyWhatNoRevokedVoterHasGivenIt` show it.

At level 1 it costs what level 2 pays, and also a signature and about 100 bytes on each link for every write that has gone from voter to voter by a detour. To hold such writes back while out of touch was rejected:
writes are offered in order, so the office's own later ones would have waited too. A voter that itself runs 0.1.0 has the whole of security-6, and only its upgrade mends that.
