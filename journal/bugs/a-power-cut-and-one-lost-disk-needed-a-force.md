# A power cut and one lost disk needed a force

**Found by** a tester (a model) in about one cut of three, and by seed 3 of `emberlab sim --offices`. [The mend of overruled proposals](overruled-proposals-hid-a-camps-commits-from-cold-voters.md) had made it.

**How it showed.** Two offices lost power under load, and the only voter of one came back with an empty folder. Every site was in reach, and the other two voters had every commit. They waited for those very sites until a force.

**Cause.** After a power cut the last commits are mere proposals. Cold voters take one for a commit only if voters that suffice hold it, which here means both offices.

**Fix.** A camp that is ahead shows the sealed digest of its last commit, and a voter's mark has one too. Proposals that lead to such a digest are those commits. A force already took them so, and waiting cold voters now do the same. To ask only that the holders *block* every quorum would be unsound, since the other office may have gone on alone. A result that was shown ahead of its log has no digest, and can still take a force.

**Test.** `TestAPowerCutThatTakesOneOfficesDiskNeedsNoForce`.
