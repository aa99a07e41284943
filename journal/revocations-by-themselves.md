# Revocations travel by themselves, and are kept beside the key

Each revocation is still a write. It also travels as a signed *notice*, which a replica takes whatever the state of its disk or its log, and keeps in `identity/revoked`. We would drop the notices only if every replica could always take commits.

In release 0.4.0 a revocation reached a replica only as a commit or a tentative write. Three kinds of replica take neither: one that is low on disk, one that is too old for the log, and a cut-off camp with over 512 KB of waiting writes. A restore also put the list of revocations back. See [the bugs](bugs/a-replica-forgot-or-missed-a-revocation.md).

## Options

| Option | Why not |
|-|-|
| Take the word of the replica upstream | A stolen camp server could lock any crew out, with no administrator's token. |
| Let a full replica read commits without storing them | It would need the whole log to check the chain, and a replica that is too old can't read them. |
| Send the revocation's write out of turn | A stream has no gaps, and a signature covers a run of writes. A camp doesn't have the bodies of commits either. |
| Have the voters sign the count and the hash of the list | That takes 90 bytes for any list, but does nothing for tentative revocations, and a full replica would need the whole list each time. |
| One kind of notice, signed by a voter or under the administrator's warrant | This is the one chosen. It uses the credentials that writes already have. |

A Hello has the count and the sum of the final notices, so a peer that returns is sent only the newer ones. Tentative notices spread only while the primary is out of reach. Otherwise they would carry a thief's revocations to every camp a moment before the primary rejects them.

## What a thief gains

A replica's own writes for holds have an administrator's rights, without a token. A check of the rights alone would let any stolen laptop revoke anybody, so such credentials are refused by name.
A thief with an administrator's token can sign a notice that has no write behind it. That does no more than a revocation of his would, and ends when his own is final.
A stolen voter can sign false final notices. They are dropped when the log revokes its key. Writes are dropped for `--issued` only on the log's word, since that takes a new start, which a notice that could not be saved would bring about again and again.

The first version signed a notice for any revocation that named this replica as its origin, under whatever credentials the write had. The simulation with `--rebuild --thief` showed that those can be another's. Peers then refused the notice and ended each link. A replica now checks its own notices as its peers will.

## A replica that can't be sure

A new machine with an old copy of `identity` has no file to go by. So until a replica serves reads, it doesn't act on its own clients' revocations. The cost is that an honest administrator can't shut a thief out at a restored server in a dark camp, until that has caught up. It serves no reads meanwhile.
A replica that is low on disk does act on them. It hears of every revocation, and so knows as much as any other.

## Costs

The link version and the folder format stay. There is one new optional message, one new key in a Hello, and one new file, all of which release 0.4.0 ignores. A notice has about 500 bytes of credentials and signature, and up to 256 revocations. Each replica gets it about twice, and keeps it for good. The file is written whole at each change, off the lock.
A revocation whose commit a forced election has lost still shuts its target out, and is listed as tentative until somebody makes it again.
