# A voter that was cut off passed on what a revoked voter's key had signed

thief-1. This was left of [security-6](revoked-voters-key-archived-all-time.md). A thief with a former voter's disk reached a voter that was cut off before the revocation committed, and gave it a write in any name.
That voter kept no proofs, and everybody took the write on its word. So it committed after the revocation, with whatever rights it claimed.

A voter now keeps with such a write, on disk too, the keys of the voters on whose word it has it. It passes the write on signed, to voters as well, under papers that name those *sources*, and the signature covers the names.
Whoever knows that one of them is revoked with `issued` refuses the write, or drops it as a camp does, and a primary drafts nothing until it has. The primary notes nothing for its own group's writes, so the usual way of a write is as it was.
To refuse other voters' word while out of touch was rejected, since offices that have lost the primary would no longer share their writes.
`TestStolenVotersKeyVouchesForNothingThroughACutOffVoter`, `TestVotersPassOnOnWhoseWordTheyHaveAWrite`, `TestNewPrimaryDraftsNothingThatARevokedVoterHasGivenIt` and `TestNoRelayCanHideOnWhoseWordAVoterHasAWrite` show it.

It costs about 100 bytes on disk and a signature for each write that goes from voter to voter by a detour, and one restart of a voter that holds any when the revocation reaches it. An honest write that is left only on that key's word is lost, as in a camp.
A voter's papers may now end with up to 16 keys. Release 0.1.0 can't check such a signature, so level 1 [signs in another way](at-level-1-a-cut-off-voter-passes-on-stolen-writes.md).
A thief whose key still has a seat in the cut-off voter's roster can also lie to it in the commit group, which nothing guards against.
