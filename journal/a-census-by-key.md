# The census has one entry for each key

The voters keep one entry for each key, and `revoke`, a force, holds and the timesheet's warning all read it. Only a final revocation takes a machine off. We would change this if enrolments came to be in the log, which would make most of the census needless.

Release 0.4.0 kept two lists by name, one of the camps' machines and one of the trucks, each with its own rule for taking a report. Ten bugs came from that: see [the census's bugs](bugs/the-census-went-by-names.md).

## What counts

A key stops counting when another of its name is first heard after it was last heard, for as long as that other is neither retired nor revoked. We weighed three rules.

| Rule | What is wrong with it |
|-|-|
| The key that was heard last, as before | A mended old machine hides its dark replacement. |
| Every key until it is revoked | After a plain `invite --replace`, the timesheet warns for good, a hold waits for a dead laptop, and a force names a truck that is in reach. |
| A key counts until a later one has come | A voter that first hears of both machines after the old one has run again takes that for the replacement. That lasts until it is retired or revoked, and the other voters still name the new one. |

A truck stays a truck while it visits a camp. The first idea was to move its entry to the camp, but then a stolen server could take any truck off a force's list. A server can say that a known truck is heard or is at its site. It can't add one, give it another key or retire it.
A retired truck is told to every camp, since any may have lent it a hold.

`/v1/keys` has the trucks' keys, which some voter has seen proved. It still leaves out those that only a camp has reported, or a thief could have another's key revoked in place of his own.

## Which tokens go with a key

Away from its inviter, nobody can rule out that a machine has been replaced. To revoke only the tokens that the log shows would leave a stolen truck that has never written with a good token. So `/v1/keys` gives `enrolled_by`: when the key was last heard, but at most an hour after it was first heard.
The first hearing alone comes a second or two after the token was issued, so a camp's clock that is a little ahead would spare the token. The last hearing alone would hit the replacement if the old machine had run again.

## Costs

The notes keep their names and layout. Further machines of a name lie in a field that release 0.4.0 ignores, so a rollback finds the one that was heard last. No message has changed.
A voter passes a camp's word on a relayed truck to the other voters every second, which is about 100 bytes for each.
