# The web page

**The page reads a crew's bookings and changes from the replica, and keeps only an outbox of its own.** With 2 million reservations and 1,000 changes for one crew,
every view was usable within 0.42 s of a cold start, after 3 to 9 requests. We would go back to working anything out in the browser only if the replica's
[lists](lists.md) became too slow to read every second or so.

## The first page kept the list itself

For each booking the browser remembered what its user had last acknowledged, and asked the replica about each one. That explained one clash well. After a return that changed 183 bookings,
its inbox took 70 s and 35,000 requests to fill, and a second device showed nothing. Now one request reads [the changes](changes.md), and an event only says when to read them again.

These are single runs of `TestViewsInASeason`, on a 32-core machine with a load average of 50 or more. Each view is opened in a browser that has nothing cached, so the time includes the page's files
and the fleet of 4,900. The requests are those of the API. Other crews had 20,000 changes.

| view | idle | with 1,000 writes a second | requests |
|-|-|-|-|
| The summary, four offers and the bookings | 414 ms | 216 ms | 9 |
| The form | 353 ms | 210 ms | 3 |
| Nearby | 351 ms | 204 ms | 4 |
| The board, for a day | 240 ms | 223 ms | 4 |
| The board, for an incident's week, by distance | 395 ms | 350 ms | 5 |
| Not seen | 258 ms | 183 ms | 4 |
| The sheet | 262 ms | 261 ms | 5 |
| Sites, with three machines | 380 ms | 193 ms | 5 |

The machine's other work explains why the idle column is the slower. An earlier run, at a load of about 100, gave 505 ms for the first row. Under those writes a booking took 48 ms,
a rebooking 498 ms until the summary had changed, and acknowledging all the rest 47 ms. No phone's processor and no Wi-Fi were measured.

## What still needs an outbox

The list of changes can't know of a write that never arrived, and it doesn't say that a cancel or an amend failed. So the browser keeps each of its writes until that is final.
That also lets it send one again as urgent, which takes the same text.

## Smaller decisions

**A sign-in code hands over its maker's own token.** The other option was for a camp server to issue a crew's token at a dispatcher's request. That token would outlive the revocation of the dispatcher's,
and laptops could not do it at all. Handing over adds no power, so there is nothing new to check. The replica makes the QR code with a Go library, which also serves the command line, and the page vendors nothing.

**The service worker answers from its copy first,** since a request on a dead network may hang for minutes. The cost is one visit with the old page after an upgrade. A release without a worker could never replace it,
so the page removes the worker when its file is gone.

**"At least as capable" is worked out in the page,** from tags, and sent as an ordinary `tags` and `where`. The rules know nothing of types, so an agency's own scheme needs no new rules level.

**A copy is what a peer has confirmed.** A link counts a write as held once it is sent, which is right for anti-entropy and wrong for a banner. So a camp that is cut off repeats its `Have` message,
at most every 2 s and only after a new write. That never crosses the satellite.

**Voters pass on only their own contacts.** A camp links to two voters, so none sees every site. They tell each other every 2 s, as ages rather than times, since clocks may be wrong. An age shrinks by the
transit time at each hop, so hearsay would keep a dead site looking fresh.

**The demo's switches are not in the replica.** The demo stands a proxy before three replicas and adds `/demo/`. No flag can turn them on in the field.

**No framework.** There is no build step. Text enters only as text nodes, and the content security policy makes Chromium refuse any string used as markup.

**One tab listens for all.** A browser has six connections to a plain HTTP address, and six streams left none for requests. The tabs choose one by a lease in their storage, since Web Locks need TLS.
To let only visible tabs listen would be simpler, but a hidden tab's title must still count the changes.

**Date formatters are made once.** That took a week of the first page's timeline from 329 ms to 32.

## What went wrong

- Pictures found what neither assertions nor axe-core did. A lost booking wore a green "✓ Final", the fallback read "any hel" on a phone, and a printed bar cut its time short. Earlier, the menu had broken "Map" into "Ma" over "p".
- We expected an urgent booking to pass any backlog, and in the first test it committed right behind one. That test had restored the link before its loss was noticed, so the backlog was presumably already in the connection.
  The test now runs both ways, since [the link is paced](pacing.md).
