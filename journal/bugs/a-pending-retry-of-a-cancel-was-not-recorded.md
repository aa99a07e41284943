# The retry of a rejected cancel was answered `pending`, and nothing recorded that

wave-5. A crew took a live booking for cancelled, and no change said otherwise.

**How it showed.** `emberlab sim --from 44066038 --seeds 1 --owners --restless --squatters --seasons` at 7c9662d3. A cancel was answered `rejected`, that answer was lost, and the write committed.
Its retry reached a replica that had the commit but could not answer from its view, and so said `pending`.

**Cause.** A retry gets a new copy if its body with the answer differs from the body that it has. A pending cancel's body is as it was sent, so it got none, and the log knew only of the rejection.

**Fix.** `Service.Submit` accepts a new copy of a committed cancel that it may answer as `pending`, as it does for an amend.

**Test.** `replica.TestTheRetryOfACommittedCancelThatIsAnsweredAsPendingIsRecorded`.

**Cost.** Such a retry adds a `duplicate` entry to the log, and the booking may be listed though the crew gets the final result after all.

A second reader would keep the fix. Each retry adds one copy while the replica is behind its session, and none once it is not. The final result is then given as before, though copies wait.
