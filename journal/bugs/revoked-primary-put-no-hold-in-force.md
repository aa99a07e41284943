# A revoked primary put no hold in force

commit-6. A voter counts until it is removed, even if it has been revoked. While such a voter was the primary, a cut-off camp relied on a hold that stayed dormant.

The primary wrote `switch_hold` under its own key, so the rules rejected it, once a second. Now a revoked voter makes no such write, and each voter that follows a revoked primary makes it instead.
All voters already share what they hear of the camps, and the write names the hold's version, so only the first counts. That was simpler than handing the primary's place over, and leaves elections alone.

`e2e.TestAHoldComesIntoForceUnderARevokedPrimary` shows it. The cost is up to four rejected writes in the log for each switch. A cluster whose every voter is revoked still switches no hold.
