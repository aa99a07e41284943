# Two restored voters wait for a commit that the third holds as a proposal

stall-2. **Open.** The primary makes a commit and notes it in its mark. All voters stop before the others hear that it is final, and no camp gets it. Then the primary's folder is put back, while another voter has yet to recover from a restore.
Those two elect nobody until the commit turns up. The third voter has it in its Raft log, but can't be elected alone. [A fault run](fault-runs.md#the-second-run-of-30-minutes) got there by way of [stall-1](bug-a-restored-voter-looked-well-too-soon.md).

To let them elect the third would be wrong. A mark has only a commit's number. The third's proposal for that number may be a deposed primary's, while the other two gave it to another write, which a camp out of reach has shown as final.
The voters see the same in both cases, so they stall, and `status` names the mark. If it is deleted, the third voter is elected, and commits its proposals under the same numbers.

A mend would have the mark name the commit's digest, and the third voter compare its proposal with that. We have not built it. It changes the mark's format and the rules of elections, for a stall that takes the loss of most voters' disks and loses nothing.

`commit.TestTwoRestoredVotersLetTheThirdCommitWhatAMarkNames` is expected to fail. It also shows that the remedy keeps the commit.
