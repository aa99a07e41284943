# A force was refused for the primary that it had made

**Found by** `TestKeptBackupsRestore`, which failed once in CI on a loaded machine.

**How it showed.** Three restored voters were forced. The command ended with "b follows a primary, so commits go on; nothing has changed".

**Cause.** The voter that is asked judges a force anew until it knows a primary. If another voter wins the election, a follower's report can arrive before the primary's first message. The force then took its own success for commits that went on elsewhere. We infer this from a test that holds that message back, which gives the same words. The failed run left no log that shows it.

**Fix.** A force is no longer judged anew once a voter that obeys it follows a primary under its roster.

**Test.** `TestAForceIsNotRefusedForThePrimaryThatItHasMade`, which failed in 8 of its 12 seeds.

**Again, on a camp's word.** A tester (a model) slowed the links between the voters, so that a camp told of the new primary first. Once the voters go by the force's own roster, no word of a primary refuses it. `TestAForceIsNotRefusedOnACampsWordOfThePrimaryThatItHasMade` shows it.
