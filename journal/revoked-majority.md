# When most voters are revoked

**A camp server passes the roster on to its laptops, and they use it for one thing: to let revoked voters in when those are a majority.** Without that, a laptop's write was still
tentative after a minute beside a working primary. The rule can go once the roster is signed, so that a laptop can believe it from anybody.

## The problem

A revoked voter counts until it is removed, so that no write can take the majority away. But only voters told of the roster, and most laptops never link to one. Such a laptop
took every revoked voter for a removed one. If its server then died, and all running voters were revoked, its crew's writes never committed, against P7.
The command line refuses such a revocation, but the API takes it, and a thief with an administrator's token could revoke every voter.
No check had found it, because none revoked every voter and also killed a camp's server.

## Options that we weighed

- **Let every voter in while there is no roster.** A stolen voter that was properly removed and revoked could then reach almost any laptop.
- **Adopt the server's roster.** One false epoch from a stolen server would part its laptops from the real voters for good.
- **Let in whoever is in the server's roster.** If the server died before a stolen voter was removed, the laptops would let that voter in.
- **Do so only if the revoked are a majority of that roster**, which we chose. Otherwise every majority that can commit has a voter that the laptop accepts.

A stolen server can use this to have its laptops accept a stolen voter. That gives a thief who has both nothing new, as [his server can already pass on that voter's seals](../spec/threats.md#a-stolen-voter).
