# With `--aot`, a child JVM ran stale classes

**Found by** a model tester.

**Showed as.** A child that was given its parent's `getInputArguments()` ran the old classes of a replaced jar.

**Cause.** It inherited `-XX:AOTCache`, and only the launcher compares the files.

**Fix.** The launcher's options stand together, from `-Dfleetwarm.added=` to the agent. Before `main`, `AddedOptions` takes them out of the VM's record, so `getInputArguments()` is plain
`java`'s. It also drops the JDK's copy of that list, if an earlier agent has asked for it. [The command line](child-of-the-command-line-inherits-boot-path.md) is treated too.

**Cost.** Such a child runs as plain `java`, where it used to get shared code. `jps -v` still shows our options, from a text that the VM makes before any agent runs.

**What failed.** One more class before a node has answered passed `PlainStartIT`'s limit of 50. Now `LaterAgents` is loaded only beside another agent.

**Test.** `faults/aot/aot-child-runs-stale-classes` and `faults/launcher/child-gets-the-launchers-options`. The first has one more control: its child writes over the parent's log of classes, so the check
that the cache was used had looked at the child.
