# A crew's own final change stood in the way of its next

**Found by** the review of the clients at e9a4f496. On poor wifi the second change was rejected as `changed`, though nobody else had touched the booking.

**Cause.** A form follows the user's edits on from the version in the list, but only those in the outbox. A final one has left that, even if the list can't be read again.

**Fix.** The browser keeps its last 50 final amends, and the form starts from the booking as they have left it. To take only the version would have let the old card undo them.

**Test.** `demo.TestAChangeFollowsTheUsersOwnThoughTheListIsOld`.
