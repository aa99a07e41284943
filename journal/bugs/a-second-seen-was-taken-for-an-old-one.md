# A second seen was taken for an old one, and a change went untold

xreach-4, xreach-5, xreach-6, xreach-7. These are siblings of [marks-1 to marks-4](late-words-of-an-owner-hid-its-last.md), whose test has one `seen`, one dispatcher's edit and no archive.
Random stories of up to seven writes found them, with each mark read in a view of its own, and the commits in any order. About one order in 4,500 left a change untold.

- **xreach-4.** A crew acknowledged a dispatcher's move, then saw its own amend stand after all in another view, and acknowledged that. In the log the move came last, so the second mark was ignored as the older one.
  A mark that is read after a `seen` now has a hash of what that acknowledged. If it matches, or the session has writes yet to commit, the mark may be the newer one, and the booking is listed.
- **xreach-5.** A mark that was read after a `seen` names the acknowledged write, and so ended the change of a `pending` amend that had committed before that write. Such a mark now ends nothing, and nor does a `seen` with a lower counter than the amend.
- **xreach-6.** The retry of an amend was answered with the slots that the crew knew already, and left no trace. An earlier amend that committed later became the last word. The retry now puts the notice in doubt.
- **xreach-7.** A camp put a forgotten write that a waiting mark named before all that its base had kept. Its change then had another mark or another `was` than a voter's, or was missing. It now has the kind `archived` until the `seen` commits.

`TestLongerSagasTellTheOwnerInEveryOrder` shows the first three, and `TestACampDoesNotGuessThePlaceOfAForgottenVersion` the last. The simulation now allows `archived` where a waiting mark or its notice names a forgotten write.
It costs up to five bytes in such a mark, whose format has changed. An old mark can now bring an acknowledged change back once, if it was read after another `seen`. A flag in the notice has since replaced the hash, and [something is left](a-mark-is-ignored-where-views-disagree.md).

A camp can still [differ from a voter](a-camp-does-not-doubt-what-a-voter-does.md) in two rare ways.
