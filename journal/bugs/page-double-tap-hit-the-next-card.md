# A double tap acknowledged two changes, or filled two requests

Found by the review of the page as a crew and a dispatcher use it, at 28fc2a94. The second of the two had not been read.

**Cause.** The first tap removed its card, and the next slid under the finger.

**Fix.** A card takes no tap for 0.6 s after it has changed its place in its list. Nor does any card at the spot of the last tap. Keys are not delayed.

**Test.** `TestDoubleTapActsOnOneCard` in `internal/lab/demo`.
