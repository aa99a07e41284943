# A camp that was catching up showed a cancelled booking as diverted, and as final

xorder-1. An office cancelled a booking, and a camp made a book under the same id as that cancel. A second cancel's result reached the camp ahead of the log, and named the first as what had ended the booking.
The view took a booking for diverted if the id that ended it had made a booking, and in the camp the rival book still had that id. The simulation showed it, as a breach of P4, with seed 8802431.

The result [says how the booking ended](early-view-showed-rows-that-no-commit-left.md), and the view now goes by that alone. `state.TestARivalForACancelsIDDoesNotTurnItIntoADivert` shows it. It costs nothing.
