# Receipts overflowed each new link in a long return

settle-8. A neighbour that linked anew was queued all filed receipts at once. A hub that is far behind files up to 16 messages of them a second, and a link ends when 8,192 are queued.
So after some ten minutes of such a return, a laptop that restarted lost each new link at once, until the hub's log had caught up. We found this by reading, and have seen it only in the test.

Receipts now wait while a link's queue is half full, and go on when it has drained. `replica.TestANewNeighbourIsPassedMoreReceiptsThanItsLinkCanQueue` shows it. The fix costs nothing.
