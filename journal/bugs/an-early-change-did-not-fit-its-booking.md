# Beside results ahead of the log, a change said `cancelled` of a booking with slots

disk-23. A result that comes ahead of the log may say that a booking is cancelled or diverted, while the commit that did so has yet to come. The camp listed that kind, with the old slots as what the booking holds now.
And when an early result took the last slot of a booking that was a change already, it stayed `moved`, with no slots.

Such a booking now loses its slots at once, as it did when a result said that its owner knew it to be gone, and a change whose last slot is taken becomes `lost`. Both are tentative until the log comes.
`TestTheKindOfAnEarlyChangeFitsWhatItsBookingHolds` shows it. The simulation's model of receipts has the same rule, and checks that the booking really holds nothing. [One case is left](an-early-change-can-lack-its-cause.md).
