# What a member can still do

**Five powers of a thief remain, each with a test that is expected to fail.** The fixes below were weighed against the code, and none was built.

| Power | Fix | Why it is not in 0.3.1 |
|-|-|-|
| Forge a covered ticket from a copy of the state | The answering replica signs the ticket | A signature and its certificates take most of the 1,400 bytes that a session token has for all its covered tickets, so honest retries would lose their covers. Keys would have to be in the log first. |
| Name any site, and book inside its hold | A pass from that camp's server | Trusting only the certificate's site would shut an honest laptop that has moved out of its new camp's hold. A pass needs a message, a field and a check in the rules, and a camp without its server could give none. |
| Fill memory and bases with writes, or with cancels of made-up bookings | Quotas, and dropping such cancels at an archive | Writes are never refused, and an honest laptop brings 200,000. A cancel has no time, and its book may still wait in a dark camp. |
| Supersede a crew's later edits, even after his revocation | Void his entries in a row's order | An entry has a hash of the name and the `CLIENT`, and nothing of the token. Dropping all of a name's entries would let its honest older edits undo later ones. |
| Reorder tentative writes with a stamp over 2^62 | A ceiling on stamps | With any fixed ceiling he stamps just under it. Refusing such writes would make their acceptance depend on each relay's clock. |

Hoarded beacons are unchanged too; see [the threats](../spec/threats.md#claims-that-nobody-signs).
