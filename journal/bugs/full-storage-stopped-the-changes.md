# With full storage the page stopped reading its changes, and said "Connected"

clients-23. Writing the cache threw in the middle of the loop that reads the changes, which then never ran again. The cache is now left out if it doesn't fit, and is given up when anything else needs the room.
If even that is not enough, the page says that the storage is full, and sends no write that it could not keep. `TestPageGoesOnThoughTheStorageIsFull` shows it.
