# A camp that reached only a full voter got no hold

xcovers-4. A voter that is low on disk is no way to the primary, so a camp that reached no other relied on its hold after a minute. But that voter passed on word of the camp, and the hold stayed dormant.

Now such a voter passes on no word of camps, and no voter counts the word of a server that says it is cut off. `replica.TestACampThatIsHeardButHasNoWayGetsItsHold` shows it.
The cost is that holds also come into force after the group has had no primary for a minute and a half, since the camps then rely on them.
