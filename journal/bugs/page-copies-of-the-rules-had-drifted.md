# The page's copies of three rules had drifted

**Found by** a tester (a model), by reading the code of release 0.4.0.

**How it showed.** A shift of the crew Ομάδας 4 that was planned on the page and on the command line got two units. A search with `x || y` could find the very unit that it was to replace. A long test of types got 400, where an offer takes the tags literally.

**Cause.** `fold` used JavaScript's upper and lower case, which is not case folding. `shunning` joined conditions without brackets. `demanding` knew no limit.

**Fix.** Each now does what the replica does. Beside a request's own condition the form takes tags literally, as offers do, which deletes the second place that joined conditions.

**What is left.** The replica leaves letters of later Unicode versions as they are, and a browser that knows them folds them.

**Test.** `demo.TestThePageFoldsNamesAsTheReplicaDoes`, `demo.TestThePageAndTheReplicaFindTheSameUnitsAsCapable`. They hold both sides to `testdata/rules.json`, and `fold` to every character of Unicode 15.0.
