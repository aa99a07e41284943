# Beside results ahead of the log, a camp showed as committed what no commit had left so

reads-6, early-1. A cancel that found its booking diverted was shown as what had cancelled it, and a resource that was known only by its outage was shown as committed, with no kind, at latitude 0.
Beside those we found the same in changes and holds (early-1). An amend that was rejected as `cancelled` gave a committed change of that kind, whose booking still held its slots. A new booking met an outage that had ended before it.

The view had taken every row that such a result touched for final. Now one rule holds (`state/early.go`): a row is final only if the result sets it whole, and one that mixes the result with older rows is tentative.
A cancel that finds its booking ended records how it had ended, in attribute 2 of its result, so that row is whole. To show it as tentative was not enough, since its session may have seen that version as committed.

`bayou.TestTheReceiptOfASecondCancelShowsHowTheBookingEnded`, `state.TestAStandInForAResourceIsNeverFinal`, `state.TestAnEarlySwitchSaysNothingOfAHoldsTerms` and
`state.TestAChangeThatMixesAnEarlyResultWithOlderRowsIsTentative` show it. The simulation compares each final row of a view with receipts with the whole log (`lab/sim/early.go`).

It costs a few bytes in such a cancel's result, and some changes are tentative until the log has come. A booking that is known only from an amend still has its true slots and version, without its crew and incident.
