# Start in an outage after a purge saves nothing

**Guards against.** Code that a client queues after a purge, but before any node has answered it, is taken for purged code.

No tester found this. A model wrote the case to keep a change from bringing it. [The change has its own page](unanswered-client-publishes-after-a-purge.md).

**Cost.** The case has no fix of its own, and so no cost.

**Since then.** The case went together with lifts and purges; see [a final revocation](../final-revocation.md).
