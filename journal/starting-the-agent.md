# Starting the agent

**Problem.** Scripts that compare `fleetwarm java` with plain `java` showed that an AOT cache, a class-data archive, a system class loader or an
experimental flag stopped the start or wrote to standard output. Our threads died into the service's handler, a child JVM became a seeder, and
two applications in one container were one build.

All figures: Temurin 25.0.3, one core of a 32-core AMD EPYC machine with a load of 50 to 70, so they are high. They are medians of CPU time of all
threads, from alternating runs.

## How the agent is named

| A program that prints one word (15 runs) | CPU time | Archives made by plain `java` |
| --- | --- | --- |
| No agent | 51 ms | |
| An empty agent, by `-javaagent` | 137 ms | Refused, with errors on standard output; fatal with `AOTMode=on` |
| The same by `-agentlib:instrument=` | 78 ms | Work |

`-javaagent` also adds the module `java.instrument`, and any added module turns the archived module graph off. A service on the class path has
that module anyway. With `-m` or `--limit-modules` it does not, and the JVM then dies, so the launcher has to read the options: from the command
line, three variables, `@` files and `VMOptionsFile`. With the real agent and a dead cache, the two ways took 198 and 147 ms, and the launcher 12 ms more.

We did not try the options first with `java --dry-run`. It would catch every cause, but costs a JVM's start and runs other agents twice.
So the launcher has a list, which trial made longer: a path with `é` in the C locale was fatal too. It cannot know whether a system class
loader takes agents. It assumes not, unless there is another agent.

`JDK_JAVA_OPTIONS` cannot be made safe, as nothing of ours runs before the JVM decides. `bin/java` is the way in for unchanged commands. Tomcat 10.1's
`catalina.sh` ran through it, seeded a WAR, and started warm.

## Threads and children

A thread joins its maker's group, so one group for the gate's thread covers the client's too. We guessed wrongly that a thread which inherits
no thread-local values is the cleaner one: it gets the system class loader as its context loader.

A child JVM finds its parent through `/proc`. A marker in the environment would show in the service's own. A child that has been
detached before it looks, as by `setsid`, is not noticed.

## The fingerprint

| Nine runs | With `JarFile` | Our own scan of the index, `ZipFile` for the manifest | Our own for both |
| --- | --- | --- | --- |
| Shop's fat jar | 13 ms | 13 ms (wall) | 14 ms |
| Payments, 17 jars | 68 ms | 59 ms (wall) | 36 ms |
| Shop extracted, 60 jars | 230 ms | 165 ms (wall) | 54 ms |

Opening a `ZipFile` hashes every name, and that was most of the cost. A nested jar counts by its checksum, so its resources still make a new build.
Since the files are now read only once a node has answered, a jar may have been replaced by then. One that is newer than the process makes a build of its own.

No fingerprint can know all code that a service will load. So `await` no longer trusts it: a seeded share is saved with the name that it was
measured under. A seeder that cannot seed tells the cache from a process of its own, since the cause may be that our sockets do not work in its JVM.

## Heap sizes

The JVM leaves references unshifted if the heap ends below 4 GB, and starts it at 2 GB. So heaps of 2 GB and of 2,560 MB were two builds.

| `HeapBaseMinAddress` | One encoding for | Steady speed of a 512 MB heap |
| --- | --- | --- |
| 4g (commit e3ed0f9) | All heaps up to 28 GB | 97.2% of the default's |
| 256m ([no longer the default](bugs/heap-takes-the-low-addresses.md)) | `-Xmx` up to 3840m, and from there to 31 GB | The default's encoding |

The figure is the mean of ten pairs of plain JVMs that shared a core, five each of payments and documents, with the serial collector; they lay between
92.7 and 102.1%. We had expected the shift to be free. Three points are more than shared code may lose in all, so 4g is only advice for fleets that
need it. Both settings keep the archived module graph. Without `-Xmx` the JVM raises the setting to 2 GB again, so `MaxRAMPercentage` still has its border there.

## The AOT cache

The JDK may run stale classes from its cache, and sizes and times do not tell the jars of reproducible images apart. The first key was one
`cksum` over the end of each jar, where its index is; [it missed too much](bugs/aot-key-covers-other-jars.md). With that key, the cache and the extraction save 12 s of that start (at 89f26b5):

| The shop sample, up to the end of Spring's refresh | CPU time |
| --- | --- |
| Plain `java`, fat jar | 19.8 s |
| Plain `java`, extracted | 13.2 s |
| `fleetwarm java --aot`, with no shared code | 7.6 s |
| Of that, checking 60 jars | 0.03 s |

Medians of three runs; Temurin 25.0.3, G1, one core of an AMD EPYC machine that was heavily loaded. The cache has 114 MB.
