# What the clients do about tickets, refusals and releases

**Decision.** Each library remembers the tickets of its latest 10,000 tentative writes by id, and the command line keeps each with its write. `--wait` says so in its first request. `cancel` offers a release only at a terminal.

**Figure.** The three libraries pass one file of 11 scenarios, `client/testdata/scenarios.json`. Nothing was timed.

**Undo** the last part if scripts turn out to cancel bookings that have begun, and to erase worked time by that.

## Tickets

Programs that follow the manual resend a write under its id, and know nothing of tickets. So the library adds the ticket itself. A replica refuses a ticket that was given for another request, and a program that reuses an id would then get a 400 about a field that it never set, in place of the documented 409.

| | |
|-|-|
| Keep a hash of each request beside its ticket | Weighed. Every write would be encoded twice, for the sake of a caller's mistake. |
| Have the replica ignore such a ticket | It would hide the mistake of a program that saves tickets itself. |
| **Send the writes again without the remembered tickets** | Built. It costs nothing until the mistake is made. |

The command line already kept a hash of each write, and compares that.

## A refusal stands unless the client waits

`book --wait` used to send a plain write, print its tentative result, and only then wait. The replica would have let that refusal stand, although the user was waiting for a better answer.
A wait of zero doesn't count as waiting, so the first request now waits for 250 ms.

## Release or cancel

Refusing to cancel a booking that has begun would protect worked time best. But a script that follows the manual would then leave its truck booked, which is the worse fault during a fire.
Turning its cancel into a release would leave the booking `active`, where the script expects `cancelled`. So a script gets what it asked for, with a warning, and a person is asked. The answer is saved with the write, so that `--id` repeats the same one.

`amend --note` already meant the reason for the write. The booking's own note is therefore `--booking-note`. `amend` ignores a `crew` that is set for the whole machine, or every amend there would relabel its booking.
