# The dispatcher's "Not seen" view froze, and went on saying that every crew had seen its changes

clients-1. A request that was answered `pending` and then rejected is a change without any time. Formatting that time threw, nothing caught the error, and the view kept its last content.

The time is now left out. Beyond that, an error in drawing is now a failure of the view like an error in reading, and the view shows it in place of its content. A background task that fails, and any uncaught error, puts a notice above every view.
That covers three more silent failures: of the list of changes, of the fleet, and of the event stream. Without a stream the list is now read every 2 s.

`TestNotSeenListsALostRequestThatHadNoAnswer`, `TestNoViewFailsInSilence` and `TestPageSaysWhenItCannotReadOrFollow` show it. Every test of the page now also fails if a view can't be drawn.
