# One state machine for an instance's side of the fleet

**Problem.** The gate, variants, turns and drafts lay in the small runtime's tiering, where three threads wrote one `Unit`. No other runtime could
use them, and eight deliberate breaks of them failed no test. The same adapter from a catalog to the ledger stood in three places.

**Chosen.** `Sharing` belongs to the ledger's thread, and is handed the time and its random source. A runtime writes an `Installer`. That made
[the simulation](turns-in-a-crowd.md) possible, and each of the eight breaks now fails a test that takes milliseconds or seconds.

| Question | Options | Why |
| --- | --- | --- |
| Who holds a draft until its turn? | The machine, which releases it when run. **The client's outbox, with a time that the machine can move.** | A guest in an optimized endless loop never runs the machine again, and SIGTERM comes on another thread. Its code would never be published. |
| Who waits the 180 ms? | A timer in the machine. **The compile queue, until the time in the `Turn`.** | The machine needs no timer, and a request is immutable. |
| What happens past the memory budget? | Block the client's thread. **Drop, and mark the routine in a fixed set of bits.** | Blocking stalls the download for routines that are wanted, and deadlocks a transport in the same thread. A list of names would itself grow. |
| How are claim tables freed? | Count their users. **Have one catalog in the client.** | With one table there is nothing to free. |

With 2,500 plugins of 100 KB published by others, an idle instance of 256 MB ran out of memory before. It now holds 24 MB of them and answers.

**Wrong guess.** I let the feed's answers serve as the machine's clock. Then idle polls grew to 20 s, and the transport needed a tick of its own.
