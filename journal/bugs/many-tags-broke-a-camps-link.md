# One refused search with many tags broke a camp's link for good

**Found by** a tester (a model) who drew writes at random, at 6c765525.

**How it showed.** A book with 32 tags of 64 bytes was rejected in a return. The camp ended each link with `bad frame of kind 17: columns: too large a row`, and got no more commits. Restarts didn't help, since each link began with the same receipt.

**Cause.** `entryModel.want` counted a shortage's searches against the limit of a row only when decoding. The encoder saw no excess, and so didn't fall back on the plain form.

**Fix.** Both ends count them. The count is needlessly high, since the tags have been counted already. But decoders of 0.4.0 count so, and an encoder must be at least as strict as they are.

For the whole kind, a replica that can't decode a frame now sends `Garbled` before it hangs up, and its peer uses the plain form for a minute. A carried file has no reader to ask, so its writer decodes each frame itself.

We first meant to put the wish for the plain form into the reader's next `Hello`. That fails for uploads: a camp sends its writes before it has heard the voter, so the bad frame would cross first every time. Now only the sender keeps anything, and a word that is lost is sent again at the next failure.

**Cost.** A link that ends at a bad frame lingers for up to 5 s, if its peer runs 0.4.0 or is no replica. Writing a carried file takes the time of reading it too. The message is of an optional kind, so the link version stays.

**Not covered.** A slip that decodes without an error to other bytes is caught by the signature or the digest, which ends the link without that word. A sender of 0.4.0 ignores the word, so upgrade the voters to free a camp that is stuck today.

**Test.** `TestBothEndsCountAlikeNearTheLimits` compares both ends' counts after each random row. It failed at its eighth row, and 400,000 rows showed no other difference. `TestTheLinkAfterABadFrameUsesThePlainForm` and `TestAFileGoesOnInThePlainFormAfterAFrameThatCannotBeRead` show the fallback.
