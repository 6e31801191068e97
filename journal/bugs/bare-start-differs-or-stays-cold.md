# Bare start differs or stays cold

**Guards against.** A service with -m or with an archive of classes gains a module, loses a property for jars that main sets, or gets no shared code.

No tester found this. A model wrote the case to keep a change from bringing it. [The change has its own page](main-module-gains-a-module.md).

**Cost.** The case has no fix of its own, and so no cost.

**Test.** `faults/launcher/bare-start-differs-or-stays-cold`.
