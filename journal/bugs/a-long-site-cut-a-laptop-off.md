# One start with a long site cut a laptop off for good

**Found by** a tester (a model) who followed a lead of [the padded ticket](a-padded-ticket-cut-its-replica-off.md), at 6c765525.

**How it showed.** A laptop was started once with a `--site` of 129 bytes, and took one write. No peer took that, and no later write left the laptop, by a link or a carried file.

**Cause.** `serve` checked only that the site was not empty, and each body has the site. A start freed a replica only from saved writes that were too large.

**Fix.** `--site` is checked as an invitation's is. A start leaves out any saved write that peers would refuse.

**Cost.** A replica whose site has spaces or accents, which only a flag or an edited setting could give it, no longer starts until that is changed.

**Test.** `TestAReplicaStartsOnlyAtASiteThatAnInvitationCouldName`, and `TestWritesBehindASavedWriteThatNoPeerTakesAreSent`.
