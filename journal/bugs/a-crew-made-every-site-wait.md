# A crew could make every site wait for its costly writes

xearly-1. The mend of [reads-2](amend-passed-its-booking-at-a-busy-primary.md) has a site wait if one of its writes depends on one that was put off. But a crew can name any id.
Behind a minute of costly writes it put a book under a hold's id, or a cancel of a hold, of an outage or of somebody's next id. Each site that then booked a held resource, or changed that booking, waited for the whole minute.

A crew's book now counts only while its id is free, and its amend or cancel only if the booking is its own. A book that was answered `rejected` no longer waits for what is in its slots.
`bayou.TestACrewHoldsUpNoSiteThatDoesNotNeedItsWrites` shows it. A site that really needs a crew's waiting change still waits, which is the price of that mend.

The simulation had come to let any site be passed for the rest of a run, once one had sent costly writes. It now allows that only for writes that can have met the backlog, and no write may pass the book that it names.
