# The web page

A result that changes unnoticed still sends two crews to one tender. The page exists to prevent that.

**The inbox is a comparison, not a queue.** For each booking the browser keeps how it stood when the
user last acknowledged it. Whatever differs from that now is in the inbox. A queue fed by
`/v1/events` was the other option, and was not built: a unit going out of service changes no result
and so raises no event for the booking, and a page that was closed for a week would have to read a
week of commits. Events only say when to look again, and now [do so for bookings too](telling-a-crew.md). The cost is that the list belongs to one browser.

**A copy is what a peer has confirmed.** A link counts a write as held once it is sent, which is right
for anti-entropy and wrong for a banner. So a camp that is cut off repeats its `Have` message as a
receipt, at most every 2 s and only after a new write. Receipts never cross the satellite.

**Voters pass on only their own contacts.** A camp links to two voters, so none sees every site. They
tell each other every 2 s, as ages rather than times, since clocks may be wrong. An age shrinks by the
transit time at each hop, so hearsay would keep a dead site looking fresh.

**The demo's switches are not in the replica.** The demo stands a proxy before three replicas and adds
`/demo/`. No flag can turn them on in the field.

**No framework.** There are four views and no build step. Text enters only as text nodes, and the
content security policy makes Chromium refuse any string used as markup.

**Pictures found what assertions did not.** The first run passed its check that nothing sticks out at
375 px, because the menu had broken its words in two: "Ma" over "p".

**Only what is on show is fetched:** 25 rows of the timeline, or the 200 nearest free units. With 4,900
resources and 2.0 million bookings, from input to the next frame, in single runs on a busy machine:

| | at first | with date formatters made once |
|-|-|-|
| A day of the timeline | 85 ms | 15 ms |
| A week | 329 ms | 32 ms |
| The map | 9–27 ms | 11–31 ms |

The page opened in 0.3 s, the whole fleet included.
