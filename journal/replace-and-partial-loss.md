# Replace, and losing part of a booking

The page reasons about time, and no longer about whole slots. *Replace* asks for the typed hours on another unit, and for the old slot less those hours. A loss is the time that the crew was shown, less the time that it has. One function, `minus`, does both, and the rules needed no change for *Replace*. Five of the ten wrong results that a tester found on the page came from the old way. We would give *Replace* an operation of its own if the command line needed it too.

## The problem

A tester went through a dispatcher's day in Chromium. T-61 broke down at 17:00, so the tester chose *Replace*, set *From* to 17:00 and left the prefilled name with its fallback. The page said "Saved". The crew then had nothing until 17:00, and the broken T-61 after it.

*Replace* was *Change* with one patch, which let a working unit go on until a differently named one began. Each case that the patch didn't name was wrong: the same name, a shift that had not begun, hours after the new unit's. And a search for "any tender nearby" finds the old unit first, because an amend may take its own slots again.

Losses had the same flaw. The page called a change a loss only if every slot that was left began where an old one did. A move to Tuesday that fell back to Monday looked like a move. The one shape that it did know, a lost extension, could not be rebooked: its request number was the booking's id with a date after it, which the rules read as another name's id. No test had pressed that button.

## The options

| | |
|-|-|
| A `replace` operation in the rules | It takes a rules level, and more code where every fix has bred others. Not built. |
| Release the old unit and book a new one, as a plan | The booking would lose its id and its history, and a plan is never covered. Not built. |
| Leave the form's unit empty, so that one must be named | It doesn't stop a fallback from finding the old unit, and a crew seldom knows what is free. Not built. |
| **One amend, whose searches have `!(id in [...])`** | A condition could already see a unit's id. |

The search also shuns the booking's other units in those hours. Needs are filled in order, so it would otherwise take the second airtanker of a pair to replace the first.

With several slots the form can't know which one an unaltered row means. We first thought of replacing all, which would send away a sound helicopter with the broken tender. It goes by what was altered, then by what is broken, and else asks.

## Moved, or lost?

"Was Tuesday, is Monday" is a loss if an amend failed, and a move if the crew's own fallback said "a day earlier". We thought of guessing by the size of the shift, and dropped that. A slot's `choice` says it exactly in most cases: a first choice is no fallback. If Monday's unit was itself a fallback, the change's `request` tells, since the rules list the lost time under a request of its own.

## An amend restates what the page can't see

An amend gives all of a booking's needs, so whatever the page leaves out is given up. A second tester found two ways in which the page left out what it couldn't see. Both came from our own rebuilding.

**The second edit out of reach.** The form started from an unsent edit only if all its needs named a unit, and a relief by search names none. It then started from the old slots, but still named the unsent edit as its version, so the guard passed and the broken tender came back. The same happened if the first edit had its answer and the list could not be read. The slots and the version now come from the same edits. A search shows in the form as a search, and keeps the units that it shuns.

**The plan's second alternative.** It had only the relief, for a book that is lost. But the first alternative also fails if the book *stands* on a fallback, and the second then gave away the fallback and a helicopter that nobody else wanted.

| | |
|-|-|
| Give the kept hours their fallbacks in the first alternative | Another device doesn't know them, and a guess would send a unit to a crew that had asked for no substitute. Not built. |
| A last search without a radius, so that hours are dropped only if nothing at all is free | It is safe, and brings tenders from 500 km away. Not built. |
| Drop hours only if `!stands(booking)` | It loses the relief when only an extension fails, or when the relief is changed again. |
| **That, or a sign that no other unit stands in; and before it, fallbacks if the booking stands on other units** | `hedge.js`. The sign is that the booking holds the old unit's final part, or already has its relief. |

`stands` needs no read, so a phone that is out of reach now also keeps the relief of an edited book. A condition sees units and not hours, so the sign can mislead: if a book's unknown fallback is over 20 km away and is the very unit of the relief, a further change drops its earlier hours. The crew is told.

## The hours before a relief

If a tentative booking is replaced from a later hour and its book then loses, the plan saves the new unit. At first no request listed the hours before it. We meant to have the page send a plain amend after the plan, and [mended it in the rules](needs-that-arrive-out-of-order.md) instead.
