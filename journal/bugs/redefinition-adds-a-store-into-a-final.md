# A redefinition could add a store into a final static

**Found by** a model that listed [the facts with no claim](../unclaimed-facts.md). Another wrote the case.

**Showed as.** An agent redefined a class of a file before version 53, so that a method stores into one of its final statics. The interpreter then read 175, and shared code kept 150.

**Cause.** The VM marks a final that a method stores into when it links the class, and we fold no such field. It marks a new version too, but then keeps the old version's marks. And it discards only the code that holds a method of that class.

**Fix.** A hook compares the two versions' marks before the new one takes effect, and treats a newly marked field as one that the service has located. For a redefinition that came before the hook, a check of the claim reads the methods of an old class that has been redefined.

**Not built.** To distrust each old class that is redefined would cost Netty and Guava their entries beside any agent that retransforms them.

**Cost.** One hook. A class loses entries only if it has gained such a store.

**Test.** `faults/claims/redefinition-adds-a-store-into-a-final`, whose two orders we saw fail without the fix.
