# Checks before a save

The booking form builds its whole write, with its id, and puts it into the outbox before it asks the replica whether the crew has the unit already. The outbox holds such a write back for 15 s, which is longer than a read may take. If the page closes meanwhile, the write is sent at the next visit without the question. We would undo that if it gave crews second units more often than the old way lost bookings.

The check takes a read, and a server that hung kept the write out of the outbox for 10 s. The options were weighed, and only the last was built:

| | |
|-|-|
| Check only against the bookings that the page has cached | It needs no wait, but misses what another device or a dispatcher has booked for the crew. |
| Send first, and ask afterwards | The second unit is booked by then. |
| Keep a draft, and ask at the next visit | A crew that closed the page believes that it has booked. |
| Hold the write in the outbox | A check that gets no answer already ended in sending, so a closed page now does the same. |

A write leaves the outbox while a question is on the screen, since the user has not agreed to it. A divert and a hold are not kept before their question, because they can't be built without the replica's answer.
