# An early edit made a loser's book final, or left its booking tentative

xreach-1, xreach-2, xreach-3. In each a camp had the result of an amend, a cancel or a divert ahead of its log, and lacked that of the book. Another write under the book's id waited there.
A test found them by trying every short log with every choice of what the camp has. The mends of [xarchive-24](a-rivals-book-was-shown-as-final.md) and [reach-1](a-duplicates-booking-stayed-tentative.md) had left them.

- **xreach-1.** The booking was shown as committed with the loser's owner or crew. The view trusted a book whose author had also made the edit, but a dispatcher can edit the winner's booking, and one name can send two books. A loser that the camp had rejected lent its name too.
- **xreach-2.** The booking was tentative, though the session had been given its edit as committed. One that a dispatcher had amended even turned from committed to tentative when a waiting book supplied its owner.
- **xreach-3.** `/v1/bookings/{id}` took the owner, crew, incident and note of a committed booking from whichever book waited under its id.

The view had to choose between a guess and a doubt, since no result said whose the booking was. An amend of somebody else's booking now records its owner, crew and incident, in attribute 3 of its result.
An early edit always makes its booking final. That keeps the labels of a tentative book only if an early `duplicate` has vouched for it, and otherwise has those that the result gives. `/v1/bookings/{id}` waits for the log while a final booking's book is tentative.
A view also forgot what a `duplicate` had said if that was its first early result, which seed 31020175 showed with `--owners --seasons --restless`.

`booking.TestAnEarlyEditIsFinalAndHasNoRivalsLabels` and `e2e.TestAFinalBookingDoesNotTakeTheWordsOfARivalsBook` show them. Four tests in `state` that expected a tentative booking now expect a final one without the rival's name.
It costs those labels and four bytes in each such result at rules level 2. And that read waits for the log even where the waiting book is the winner or its retry, unless the winner's result comes first.
