# The model let a cancel end a doubt that has a trail

sweep-5. The model was at fault, and the product is unchanged. `emberlab sim --from 77000057 --seeds 1` showed it at 500f73c4. A `pending` book is rejected, a cancel with a revoked token of its owner's loses its id, and the owner then cancels with a good token.
The booking stays listed as `lost`. [That is the rule](../../spec/changes.md#acknowledging): a revoked write may be a thief's and starts a trail, and then only a mark ends a doubt. The rules have applied it to such a cancel since 82bfa8a4.

The model asked whether a cancel had lost its id before it asked whether it was revoked, and so took it for an honest one. It now demands the change until it is acknowledged, and still forbids it after an honest cancel.
It doesn't follow all that a trail does: it would object if a thief's high counter had a later edit listed after that `seen`. No seed has shown that.

`TestOnlyASeenEndsADoubtAfterARevokedCancelThatLostItsID` in `model` fails without the mend. The test of that name in `booking` holds the rules to the same two stories.

A second reader agrees that the old verdict was wrong: the document already said that a revoked write starts a trail and that a cancel then ends no doubt, and it excepts none that loses its id.
The new one is as strict, since it demands the change where the old one forbade it, and makes no booking doubtful.
