# One way in

## No AOT cache of our own

**The problem.** `--aot` was a second way to ship code. A seeder made an archive of classes, the nodes stored it as an attachment, and the launcher checked it before each start. It had about 3,300 lines and over 90 cases, of which seven stayed open. It changed the order in which reflection lists methods, and a revoked file stayed in use wherever no node answered within 100 ms.

| Option | Result |
| --- | --- |
| Guard it further | Each round of fixes had shown new bugs, and no guard reaches a file on a host that is cut off. |
| Delete it, and let users give the JDK's own flags | Chosen. The service then behaves as under plain `java` with that flag, and gets shared code. |

**What it costs.** Users make the file in their image's build, and the JDK's own faults are theirs: stale classes after a jar has changed, and adapters for the maker's processor. The recipe turns those adapters off, and `aot-cache-crashes-on-older-processor` now tests the recipe.

**Old stores.** The kind of note stays, so that such a build never counts as a service's newest release. It goes once it has been unused for a day, since no new client reads it.

## No agent without the launcher

**The problem.** A command could name `agent.jar` itself. Nothing then checked whether the JVM could take an agent, `heap.so` could be missing, and each child JVM inherited the options. The launcher had three ways to start the agent: that jar, a second jar for the boot path, and `start.so`.

**The decision.** Every JVM starts through [`start.so`](starting-without-a-module.md). That deletes the second jar, the undoing of the class path, a second reader of `FLEETWARM_OPTIONS`, and the search for ancestors. A service with its own system class loader, and a runtime without `java.instrument`, no longer run as plain `java`.

`start.so` used to do everything after all other agents. That would have lost [the start ahead of OpenTelemetry's agent](before-another-agent.md). So it now calls the agent twice: in its own turn, and after the last agent for what must wait.

| For a command that still names the jar | Result |
| --- | --- |
| Delete the file | The JVM does not start. |
| Keep a jar that only prints what to do | Chosen. `heap.so` does nothing without the launcher's option, so the heap is plain `java`'s too. |

The JVM still refuses that jar where it refuses any agent, as it always did.

**What we got wrong at first.** `start.so` has the JDK export a package, which uses the JVM's first lambda. That brought back [a failure beside an earlier agent](bugs/earlier-agent-loses-all-lambdas.md), so the classes for handles now load before that call. And `Instrumentation` had loaded some iterators of the JDK that our threads need, which are now on our own list. Existing cases showed both.

`start.so` also opens two environments of JVMTI, where the jar had one, and `Jdk.isWatched` took the second for another agent's. So no instance [loaded a class of `java.base` for a check](bugs/check-loads-jdk-class-before-its-weaver.md), and an entry that named one which only stands in a descriptor waited for good. `OrdinaryJavaIT` showed it. We first suspected the seeder, but both releases' seeders load that class, and only the old instance did. Both environments now count as ours, and both are open before our threads run.
