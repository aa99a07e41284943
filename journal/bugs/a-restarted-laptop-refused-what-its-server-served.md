# A restarted laptop refused what its server served

**Found by** a model-written script, which traced a known issue.

**How it showed.** A laptop was switched on during its camp's return on a thin link. It refused reads for all 45 s that the script watched, though it had every commit of its server, which served them. With the link down it served after a few seconds.

**Cause.** A start waited for the commits that a neighbour only expected from the office.

**Fix.** A laptop with a sound folder waits only for the commits that a serving neighbour has. It now served at once. Sessions are checked as before.
A laptop whose folder is empty or old still waits for the rest, and so does a camp's server, which gets those commits itself.

**Cost.** A laptop that was put back from an image, mark and all, can show a client without a session less than it once did at another site. It could already while the link was down.

**Test.** `replica.TestARestartedLaptopServesWhatItsServerServes`.
