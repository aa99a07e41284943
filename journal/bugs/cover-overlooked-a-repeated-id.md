# A cover overlooked a waiting write whose id looked taken

xcovers-3. Two waiting writes of one id may commit in another order than a camp's view has them. The one that looked like a duplicate then took the slot that it had been shown, or changed its booking, although a later cover rested on that.

A repeat left nothing in doubt. Now it does while the first write of its id is tentative. `booking.TestACoverAllowsForAWriteWhoseIDLooksTaken` shows it. The cost is that slightly fewer answers are covered. Final results are unchanged.
