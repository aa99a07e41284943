# A returning camp server checked each signature 16 times

excused-2. When a camp's server came back, all its laptops sent it the same backlog at the same moment, and each link verified every signature before the log dropped the copies.
With 16 laptops and 200,000 writes that took 201 to 217 s of processor time, more than two cores have in P7's minute.

All links of a replica now share the work on a signature and on a set of papers, also while it is under way (`origin/sharing.go`). Whether a voter's key has been revoked is still asked each time.
`origin.TestABacklogThatAllLaptopsSendAtOnceIsCheckedOnce` counts the work. The same return now takes 31 s of processor time, and the camp settles in 22 s. The figures are of one run each on a busy machine, so the bytes and the processor time say more than the seconds.

The cost is up to about 10 MB, by our estimate, for the last 65,536 verdicts. That the backlog also crossed the camp's own network once for each laptop is [settle-13](each-laptop-sent-a-returning-server-the-backlog.md).
