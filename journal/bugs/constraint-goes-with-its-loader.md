# A claim rested on a constraint that went with another loader

**Found by** a model tester as a lead. A model developer showed it.

**Showed as.** A wrong `instanceof`. An extension's loader bound a plugin's loader to the host's `Order`, and shared code went in on that. The extension was unloaded, the plugin loaded its own `Order`, and the code took that for the host's.

**Cause.** `Visible` held for a descriptor's class if any constraint bound the loader to it. HotSpot drops a constraint once only one of its loaders is left.

**Fix.** `vm/Constraints` counts a constraint only if an ancestor of the loader shares it, and an ancestor has defined the class. Those outlive the loader. Otherwise the claim waits until the loader has given the class. A seeder that finds a descriptor's name unbound, while C2 has trusted a class of that name, refuses the entry: the constraint may have gone during the compile.

**Not chosen.** To wait for the loader always would have deleted a flag. But a plugin that only passes the host's objects on is never asked for their class, and would stay cold.

**Cost.** Loaders that are peers, as in OSGi, wait for the class to be asked for. That was not measured.

**Test.** `faults/claims/constraint-goes-with-its-loader`. It demands shared code for a plugin whose constraint lasts.
