# A voter that took a commit from a camp got its hash late, or never

xorder-2. A primary died just after a commit had reached the camps. Two of seven voters had been restored, and for 2 s the others could not elect, so all took that commit from a camp, without its hash. The simulation showed it with seed 91.
The hash [came back](a-lost-voter-took-hashes-along.md) only when the proposal was applied. A voter that was down until a snapshot had taken its place never got it, and as the primary could have taken a different write under that id for a retry.

A voter now takes the hash at once from a proposal in its own log. It notes the commits that still lack one, and asks each primary that it follows (`replica/unhashed.go`), and [now the other voters too](a-primary-asked-nobody-for-its-hashes.md).
`TestAVoterTakesTheHashOfACampsCommitFromItsOwnProposalAtOnce` and `TestAVoterThatMissesTheProposalOfACampsCommitGetsItsHash` show the two. The first alone did not mend seed 91, where one voter lacked the proposal.

No voter can have every hash at every moment: restored voters must fetch a camp's commits before they elect, and those who have the hash may be out of reach. Until it comes, a voter answers such a retry `pending`.
So the simulation now lets a hash be missing if a voter without a primary took that commit from a camp, and demands it of every voter once all has settled.

The cost is a new message between voters, of kind 129, which release 0.1.0 ignores, and a note of up to 8,192 commit numbers.
