# A camp does not doubt all that a voter does

wave-3. **Open.** A camp that has forgotten a season should list a change as a voter does, or give it the kind `archived`. In 9 of 20,000 random stories with an archive it did neither, while the owner's own late writes waited there.

- In one, it called a change committed that a voter called tentative. A forgotten amend had been retried, and the camp put it at its base, after another amend. So the waiting retry of that other one looked like an old word. The log has that very change.
- In the others, it lacked a change that a voter listed for a forgotten booking that had ended. The owner had cancelled that, or acknowledged its end, so the voter's change was a needless one.

Neither hid a loss, and both end when the waiting writes commit. `booking.TestACampDoubtsWhatAVoterDoes` shows both.

We have tried no mend. The camp could doubt every waiting word about a booking of which it has forgotten anything, but a cut-off crew could then never acknowledge a change of the kind `archived`.
The voter could doubt less, but that risks hiding a change.
