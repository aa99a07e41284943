# A write at a laptop of 0.1.0 makes a session wait for the log

reads-13. **Open.** A session that has been given a result ahead of the log makes one write at a laptop of release 0.1.0. That release drops the token's extension, and hands back the early commit as one that was seen in the log.
The camp's other replicas then refuse the session's reads until the log has come, unless they have `stale=ok`. No answer is wrong, and since there are no early results below rules level 2, it takes a laptop that was left behind by an upgrade.

No replica can mend this. The token that comes back is the very one that a read at that commit would have given, so to ask less of it could let a read go back. Only the client knows that it was shown nothing.
Each of the four clients would have to keep its own token, and send the other marked as standing only for its writes. We have not built that, since a mistake there would turn a wait into a wrong answer.
`TestAWriteAtAnOldLaptopDoesNotMakeItsSessionWaitForTheLog` shows it, and is expected to fail.
