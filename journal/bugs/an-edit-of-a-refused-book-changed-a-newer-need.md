# A dispatcher's edit of a refused book changed a need that she had not seen

**Found by** a tester, a model, on real processes.

**How it showed.** A dark dispatcher filled a request for which the crew had meanwhile asked other hours, and then cancelled her fill. The crew's new need was on no list. The same followed from a release, from cancelling a fill that a colleague had made too, and from *Withdraw* on a stale screen, of which the crew was not even told. An amend of such a fill brought a withdrawn request back.

**Cause.** Any edit of a refused book was a word on its request. That was made for the book under which the need is listed. A fill that is rejected as `changed` or `filled` leaves the same kind of row, and so does an earlier try of the crew's.

**Fix.** A dispatcher's edit of another's refused book is no word if the request's last word was about another book. The same holds for her cancel of a diverted booking. We first meant to ask why the fill had been rejected, but the state doesn't keep that, and *Withdraw* would have needed a new field. This rule needs no level. The page and `cancel` say when the request has stayed listed.

**Cost.** A dispatcher must name the book that the list has now, even if the crew has asked again for the same hours. An existing test showed that her own refused try has to be an exception.

**Test.** `TestAnEditOfARefusedFillLeavesItsRequest`, `TestADispatcherWithdrawsOnlyTheNeedThatSheNames`, `TestWithdrawLeavesANeedThatItDidNotShow`.
