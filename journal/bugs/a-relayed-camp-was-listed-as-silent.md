# A camp that committed through another was listed as silent

**Found by** the second review of the operator's tools at 28fc2a94.

**How it showed.** `replicas` kept its old figures for as long as the relay lasted.

**Cause.** Reports went only on links to voters, and only about the reporter's own site.

**Fix.** A hub also reports to the camp that relays it, whose server passes that on. A voter takes such a report only for a replica that it knows, and lets it raise no level.

**Test.** `TestACampThatIsRelayedIsNotListedAsSilent`.
