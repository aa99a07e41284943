# Urgent writes that awaited each other each waited afresh for the same lost cancel

xorder-3. An urgent amend may free a slot, so another laptop's urgent write can wait for it. If both had also passed a cancel that never came, the second began a new wait of 30 s when the first gave up, and so on down the chain. Three of them broke P7.

A wait that follows another of the same stream now keeps its times. `bayou.TestUrgentWritesThatAwaitEachOtherWaitOnlyOnceForALostWrite` shows it. It costs nothing.
