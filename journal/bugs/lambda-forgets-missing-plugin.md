# A guest's lambda forgot that its plugin was missing

**Found by** a model reviewer, as a lead.

**Showed as.** A lambda whose interface was missing once worked after the plugin had come. Plain `java` fails at that site for good, and at every site that shares the constant which failed.

**Cause.** Only a pool's entries for classes kept their failures.

**Fix.** So do sites and their arguments, which are resolved in the stock JVM's order. The failure also keeps out cached code that depends on that plugin.

**Cost.** Such an instance interprets what depends on that plugin.

**Test.** `faults/small/lambda-forgets-missing-plugin`, with and without the cache.
