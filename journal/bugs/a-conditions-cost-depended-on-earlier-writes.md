# What a condition cost depended on earlier writes

xrules-2. The mend of rules-1 bounds a condition's visits by the candidate's number of tags. It did so even for a condition that reads no tags, whose one answer serves all candidates and is kept from write to write.
So the cost was that of whichever candidate a replica had asked about first. Near the end of its budget, one search could have two results on the same state, and `audit` would raise a false alarm.

A condition that reads no tags now has one bound for all. `TestAConditionCostsTheSameWhicheverCandidateCameFirst` shows it. It costs nothing.
