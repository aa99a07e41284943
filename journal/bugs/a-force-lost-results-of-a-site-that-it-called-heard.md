# A force lost the final results of a site that it called heard

**Found by** the test of the operator's tools at 53f83f69. A camp on 0.3.0 had shown a result ahead of its log. The restored voter was forced with no site given up, and that booking then committed as rejected. A learner that was off, in the office of a voter in reach, was passed over likewise.

**Cause.** Release 0.3.0 never says what it has shown beyond its log, and that read as "nothing". An office counted as heard by its voters alone.

**Fix.** Both sites must be named in `--give-up`, and the refusal says why.

**Cost.** In a mixed fleet, a force names every camp that runs 0.3.0. Their commits are still fetched.

**What failed.** The first attempt called such a camp not heard. Elections count the camps that are heard too, so that would have delayed them beside old camps. The site now has a flag of its own.

**Later.** [A second server](a-force-passed-over-camps-that-it-had-not-heard.md) must be heard too.

**Tests.** `commit.TestForceMustNameTheOfficeOfALearnerThatIsOutOfReach`.
