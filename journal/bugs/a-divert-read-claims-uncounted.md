# A divert read hundreds of claims for each resource, uncounted

ceilings-1. To find out whether a resource had any claim but those to be diverted, a search copied up to 545 of them, and counted none as work. A dispatcher's write could so hold the primary far beyond its turn.

It now reads one claim, and more only while all are of the diverted bookings. Each check and each search counts work for those. No result changes. `TestADivertReadsFewClaimsThatItCannotDisplace` shows it.
