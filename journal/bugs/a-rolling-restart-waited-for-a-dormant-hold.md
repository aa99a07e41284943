# A scripted rolling restart stopped commits for 15 s beside a dormant hold

**Found by** a tester (a model), on real processes at 6c765525.

**How it showed.** A camp with a dormant hold had just gone dark. A script restarted each voter, and went on as soon as `status` there said that commits flow. No voter committed for 17 to 20 s.

**Cause.** A voter that had started was told when each camp was last heard only by the others' timers, once a second, and dropped that word in its own first second. It said that commits flow as soon as it had the log. So the post went to a voter without word, which has to wait 15 s, and those that knew were restarted meanwhile.

**Fix.** Voters send that word as a link opens, so it comes before the log does, and a voter listens from its first step. One that still lacks word says so in `status`, as does one that is still absent from the roster.

**Cost.** One message for each link between voters that opens while there are holds.

**Test.** `TestAVoterHasWordOfADarkCampAsSoonAsItSaysThatCommitsFlow` and `TestEveryVoterThatLacksWordOfACampSaysSo`.
