# A restored voter took commits that a stolen voter had sealed after its revocation

xvoters-5. Voters that fetch commits from the camps believed any voter's seal if a camp's server brought it. A thief with a revoked voter's key and a server's could so write the cluster's log, and since commit-1 that fetching needs nobody's command.

A voter now refuses such seals from a server too (`TestRestoredVoterTakesNoSealsThatAVoterMadeAfterItsRevocation`).
It can't if its backup is older than the revocation, so the guide asks for a new backup. If a primary was revoked before it was removed, its last honest commits can no longer come back from a camp.
