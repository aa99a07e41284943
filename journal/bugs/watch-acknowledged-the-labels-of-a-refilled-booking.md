# `watch --seen` acknowledged the labels of a refilled booking unprinted

**Found by** a tester (a model), in the fixes for 0.4.1.

**How it showed.** A booking's extension was lost and refilled, and dispatch gave the booking a note. `watch` printed only the new booking's labels, and acknowledged both.

**Cause.** [The line of labels](watch-acknowledged-labels-that-it-never-printed.md) took a refilled booking to be gone. The mark covers both.

**Fix.** Each of the two that has slots gets its line.

**Test.** `TestWatchNamesTheLabelsOfBothBookingsOfARefill`.
