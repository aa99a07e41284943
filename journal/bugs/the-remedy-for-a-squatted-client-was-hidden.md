# The command line hid the remedy for ids that another name had taken

xclients-6. Two mends met. A replica answers 409 if another name has written under the `CLIENT` of an id, and advises `reset-session`. The command line put its own advice in place of that of every 409: to look up a write that didn't exist.
Every later amend from that home failed in the same way.

It now does so only for an id that the user gave, and keeps the replica's reason even then. `TestTheRemedyForASquattedClientReachesTheUser` shows it.
