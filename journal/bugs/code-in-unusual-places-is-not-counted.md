# Three more places with code were not in the fingerprint

**Found by** a model reviewer.

**Showed as.** Two builds had one fingerprint if they differed in `src/b` under `java src/a/Main.java`, in a `.rar` or `.sar` within an `.ear`, or in a linked module named `java.money`.

**Cause.** Only the main file's own folder was read. Within an archive only `.jar` and `.war` counted. A module was the JDK's if its name began like one.

**Fix.** `SourceRoot` goes up by the file's package, as the JDK does. Archives and folders share one list of suffixes. `JdkModules` names the JDK's modules.

**Cost.** A `.zip` that is only a resource in a jar now counts too, as it does in a folder.

**Test.** `faults/fingerprint/code-in-unusual-places-is-not-counted`, and `FingerprintTest`.
