# The first screen

**The decision.** After an outage a crew's phone shows, without scrolling, its next unit, the summary, and its first loss with the remedy. The board has one line of 27 px for each unit, and its filters in one row, so a window of 1,366 by 650 shows at least 15 units. Browser tests hold both.

## The problem

On a phone of 375 by 700, two rows of tabs, the banner, a red summary and red notices filled the screen before any booking. A failed change or plan was told by a notice and again by a card, and four refused days gave four notices. On a laptop, nine filters and a legend left the board seven units.

## What was chosen

- **Tabs.** A phone has one row with the three views that its user needs most, and *More*. A row that scrolls sideways hides its end without saying so.
- **The next unit** is one line above the summary, and only while something stands above the list of bookings. Putting the whole list first would have pushed the losses off the screen instead.
- **Each loss once.** The outbox knows that a write has failed, and the list of changes that a booking is lost. The card has the remedies and is the same on every device, so the notice gives way. It does so only for a refusal that came after the first answer, and only if the card is of a loss: a card about an outage of the same booking must not swallow it.
- **The form** folds its rarer fields on a phone, and keeps its button at the bottom of the screen. It is now about 880 px long.
- **The board** keeps all nine filters. Folding them would have saved one more row, and cost a click for every search. Low rows are only for a pointer; a tablet keeps 44 px.
- **A short bar** has the crew's initials, "E41", in place of the first letters of its name.

With 4,900 units and 34,300 bookings in the week, the board opens from nothing in 0.74 s and turns a page in 0.12 s. A filter by place or by incident takes 0.32 s, of which 0.2 s is the pause for typing. It draws only 25 rows, so nothing had to change for that. A filter by name still reads all bookings of the days on show.
