# Camps that had traded writes each uploaded all of them

settle-3. While no voter was in reach, camps gave each other their whole tails. On the return every hub sent all of those writes in the order of their stamps, so together they were no faster than one uplink.

Two sites that are both cut off now trade only while each has less than 512 KB waiting, which is some 7,000 ordinary writes. A replica says in its Status when it has more, in a new field that release 0.1.0 ignores.
Writes still go without limit to any voter, to any peer that has a way to the primary, and round a site. `sim.TestCampsThatTradeInAnOutageSendLittleOfEachOthersWritesUp` shows it.

In simulated time, four camps with 4.4 MB each took 74 s, and one sent 17.8 MB up. Now they take 23 s, and it sends 4.8.

The cost: in a long outage of the offices, camps stop seeing each other's tentative writes, revocations included, and stop keeping copies of them. To send a site's own writes first was tried, and breaks the promise that what an origin had seen commits before its write.
For the same reason, a backlog that a laptop carries to another camp becomes part of that camp's, and may go up both links. That is [still open](camps-with-one-backlog-each-send-all-of-it.md).
