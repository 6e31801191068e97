# Prepare changes the services surroundings

**Guards against.** Under "prepare --aot", a service has other arguments, variables, input, descriptors or signals than plain java gives it, or outlives a signal.

No tester found this. A model wrote the case to keep a change from bringing it. [The change has its own page](../prepare-in-java.md).

**Cost.** The case has no fix of its own, and so no cost.

**Test.** `faults/aot/prepare-changes-the-services-surroundings`.
