# Rolling upgrade from 5a990681

**Guards against.** Nodes of 5a990681 that are upgraded one at a time under load lose an entry or a pin, or stop serving old or new clients.

No tester found this. A model wrote the case to keep a change from bringing it.

**Cost.** The case has no fix of its own, and so no cost.

**Test.** `faults/keys/rolling-upgrade-from-5a990681`.
