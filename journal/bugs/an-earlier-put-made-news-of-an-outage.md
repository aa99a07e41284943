# An earlier put made news of an outage that had been acknowledged

xrules-3. Since the mend of rules-3, a put that is partly superseded has two effects: the resource as it was sent, and as it stands. The first put a broken unit back in service for an instant.
Its outage then counted as a new one, by the wrong write, and was listed again for every crew that had acknowledged it.

The state now passes over the first of the two. `TestAnEarlierPutDoesNotMakeNewsOfAnAcknowledgedOutage` shows it. No result changes.
