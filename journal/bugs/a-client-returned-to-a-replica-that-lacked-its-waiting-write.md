# A client returned to a replica that lacked its waiting write

**Found by** a tester (a model), in the fixes for 0.4.1.

**How it showed.** A write waited at a cut-off camp. After an event and a read, the client went back to the office. After its next write, neither replica served its reads.

**Cause.** [A busy client's second look](a-busy-client-never-returned.md) followed any change in the text of its tokens. An event's id is such a change, and adds nothing. So the look proved nothing, and yet overrode the calls that were under way.

**Fix.** The second look follows only a write that has just succeeded, and took under 5 s. A longer one may have been accepted before the link failed.

**Not chosen.** To compare sessions, since tokens are opaque to a library. To take the second look out, which would keep every busy client at its second replica for good.

**What remains.** An old write that is sent again passes for a new one, if an event has changed the tokens too (return-1). A client all of whose writes take over 5 s returns only when it is idle.

**Tests.** In `client/testdata/scenarios.json`, which all three libraries run: "only a write that was just made can show that". In the row before it, a write now brings the second look in the place of a read.
