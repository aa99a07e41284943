# An acknowledged outage was listed again when another one ended

rules-14, history-5. A booking had two outages, and its crew had acknowledged both. When one ended, the other was listed as new.

A mark and a notice had one sum of all the outages, which could only be compared for equality. They now have a hash of each, and a booking is listed only if it has one that is not among them.
Many outages of one booking at once [go by a commit number](many-outages-are-listed-again.md).

`TestAnOutageIsAcknowledgedOnce` shows it. Each outage costs four bytes in a mark and in a notice, whose formats have changed at rules level 2 and link version 2.
