# A booking with more than 64 outages is listed again when one ends

xarchive-7. **Open.** This is what is left of [rules-14](bug-an-acknowledged-outage-was-listed-again.md). A mark names up to 64 outages one by one, and more by one sum, which the end of any changes.
The owner is then told once more that the booking is out of service, which is true. No new outage goes untold.

A booking can have thousands of outages, and a mark that named them all would not fit in a write.

`TestMoreOutagesThanAMarkNamesAreAcknowledgedOnce` shows it. Acknowledge the change again.
