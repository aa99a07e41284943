# Two slow laptops made a dark camp's server erase worked hours

**Found by** the review of the core at 53f83f69. A release was dated seven hours back, at a server whose clock was right.

**Cause.** The median of the camp's clocks outranked the time that the voters had told a minute before, though that can't be ahead of the truth unless the voters were.

**Fix.** A replica keeps the last time that it was told, also on disk, and takes no median that is behind it.

**What stays.** The same review showed one fast laptop dating a server's writes after both had restarted in the dark. To the server that is the same as its own clock having stood still while it was off, and to go by its own would then erase hours. So it still takes the later time, but now raises an alarm.

**Test.** `replica.TestSlowLaptopsTakeNoServerBehindTheVotersTime`, and `TestAServerThatGoesByOneOtherClockSaysSo`.
