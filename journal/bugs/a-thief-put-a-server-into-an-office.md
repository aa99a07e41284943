# A thief put a camp's server into an office

**Found by** seed 149 of `sim --mixed --plans` at df787f13. It was in no release.

**How it showed.** No commit was made in 130 s of calm. We first suspected the recent changes to the voters, but those were rightly waiting for a force. The advice was to give up an office that was in reach, which the simulation's administrator won't do.

**Cause.** A stolen laptop named the office as its site, and reported its camp's dead server. The census then had that server at the office, and [a force names every site with a server that it has not heard](../../spec/voters.md#forcing-an-election). The same report could have taken a server away from its camp.

**Fix.** A laptop's report moves no server whose key is known, and a server that is known only by a laptop's word counts for no office.

**Test.** `replica.TestALaptopThatClaimsAnOfficesSitePutsNoServerThere`.
