# What the agent changes in a JVM, and who reads it

Eight bugs had one cause. We changed something for our own ends, and did not ask who else reads it. So a model listed every change, by searching the sources for stores, hooks, flags and system calls.

For a static variable, the readers are all functions that refer to it in the disassembly of Temurin 25 and of conda-forge's JDK 21. We read `deoptimization.cpp` of JDK 25 for traps. The other readers are from the model's knowledge of HotSpot, and are not proven. On a warm instance of each JDK we also ran 34 commands of `jcmd`, and on JDK 25 four of `jhsdb`. None crashed it. The two that failed on JDK 21 do not exist there, or fail under plain `java` too.

## Variables of the JVM

| Change | Who else reads it | Verdict |
| --- | --- | --- |
| The count of redefinitions | Compilers, JVMCI, and the loading of archived classes | [Undone](bugs/archived-old-class-crashes-the-service.md) |
| `_can_hotswap_or_post_breakpoint`, on JDK 21 | Compilers, which then list what they inline. The resolution of calls, which then looks for redefined methods. | Harmless: it only adds records and checks, as for any agent that may redefine. |
| `_can_walk_any_space`, in a seeder | Compilers, which then keep locals alive. The mapping of archives, which is over by then. | Harmless: the interpreter keeps them too. |
| `MaxHeapSize`, `MaxOldSize`, the pools' limits, the limit on direct buffers | The collector, `Runtime`, the beans | Hidden, [now before any code of the service's](bugs/system-loader-is-told-the-added-heap.md). Logs, `jstat` and the flight recorder show the real heap, and [a service can fill the room](bugs/service-sees-the-agents-room-and-threads.md). |
| `MaxMetaspaceSize` | The metaspace's growth. Its pool, which has copied the limit by then. | Hidden in the pool and [in the flag](bugs/service-reads-the-agents-changes.md) |
| Thresholds, `ProfileMaturityPercentage`, a seeder's options of C2, G1's steps | The policy of compiles, C2, G1's sizing, and whoever asks for a flag | They change only speed and size, and are hidden from who asks. |
| `GCTimeLimit` | The limit on collections, and the parallel collector's sizing | It is changed only within a collection of ours. |
| `SymbolTableSize`, the classes' base | The making of that table, and the encoding of classes | Harmless: no output depends on either. |
| The code cache's use at the last unloading | When cold code is dropped | Harmless: [installs count again near the end of the room](bugs/installs-age-shared-code-out.md). |
| The record of options | `getInputArguments`, attach, crash reports, the flight recorder, `jps` | Ours are taken out before any code of the service's. |
| The number of C2's threads, and their table, in a seeder | The broker of compiles | Harmless to outputs |

## Profiles, methods and fields

| Change | Who else reads it | Verdict |
| --- | --- | --- |
| Counts and marks of traps, left by shared code, by code from a thin profile, or by an heir's graft | C2's choice to throw a kept exception | [That choice now needs a real fault.](bugs/trap-of-shared-code-strips-the-first-exception.md) |
| The same, and counts of dropped code | C2's bets, and the JVM's giving up on a method after 200 or 400 drops | They change only speed. We did not measure how often shared code gets that far. |
| Calls, receivers and types in a seeder's profiles | C2, which guards each | Harmless |
| A method's bits against inlining and compiling, and its spare bits. A field's spare bits, and its marks of being constant. | Compilers. An archive would keep them. | The launcher keeps the agent out of a JVM that writes an archive. |
| The level in the header of compiled code | The policy of compiles, and logs | Harmless |
| Resolved texts in a constant pool | The interpreter | They are the interned texts that it would resolve. |
| A thread's bit that hides it from JVMTI | Events for agents | It is set only while a class of ours is defined. |

## Code, tables and mappings

| Change | Who else reads it | Verdict |
| --- | --- | --- |
| Redirected calls in `libjvm.so` | Profilers, through `/proc/self/maps` | [The text stays one mapping.](bugs/profiler-cannot-start-beside-the-agent.md) |
| Slots of C++ vtables | The JVM. `jhsdb` knows a class by its table's address, which stays. | Each page [gets the access that it had](bugs/agent-seals-a-profilers-page.md). |
| Seven rows of the C library's symbols, once the service loads a library | Each library that is loaded later, `dlsym` and `dladdr` | [Each goes on to the C library's function.](vouching-for-libraries.md) |
| The second mapping of `libjvm.so` | `jhsdb` | [Moved above the library](bugs/jhsdb-cannot-read-an-instance.md) |
| Anonymous pages of code, and 64 spare bytes behind the JVM's first stubs | Profilers and crash reports, which have no name for them | Each procedure keeps a frame pointer. The pages stay writable. |
| A page of a class archive, made writable in a seeder | Nobody: the copy is private | Harmless |
| Native methods of `Runtime` and `Unsafe`, JVMTI's `RetransformClasses`, a seeder's table of `JavaVM` | Their callers | Each goes on to the JVM's own function. |
| Doubled stacks | A recursion's depth | [The manual has it.](../docs/launcher.md#stacks) |

## The process

| Change | Who else reads it | Verdict |
| --- | --- | --- |
| Sockets, pipes and the scratch file | Children, and the limit on descriptors | All are closed at an exec. Our jar is open as the JDK's own jars are. |
| The service's descriptors in our child | The service's peers | [Closed by the child](bugs/counters-reader-keeps-the-services-sockets.md) |
| The keeper of the scratch file | `ps`, and whoever waits for a control group to empty | [An orphan that ends with the service](bugs/frozen-disk-holds-up-an-instance.md) |
| The turns of the service's threads, which [yield to ours](right-of-way.md) in the interpreter | The scheduler | Harmless: a thread cannot tell that from being preempted. |
| Signal handlers | | We install none. A would-be seeder replaces the JDK's table of signals with one that notes each lookup. |
| The properties `fleetwarm.*` | Any code | Cleared before the service's. `jps -v` and JVMTI still show the options. |
| The environment, between two starts of `java` | Other preloaded libraries | [Passed on as it came](bugs/preload-runs-another-injector-twice.md), but for our own variables |
| The command line, and the process's name | `ps` and `ProcessHandle` | Our words become one property's value. |
| A few keys for thread-local words | Native libraries, which share 1,024 | Harmless |
| Two environments of JVMTI, threads, a shutdown hook, and classes of the JDK's | Any code that lists them | [A service can notice them.](../docs/guarantees.md#what-a-service-can-notice) |
| `libzip.so`, loaded for the boot loader | A service that loads that very library by name | The first inflater does the same. We did not try it. |

## What the fixes cost

These are the quickest of 20 or 30 alternating starts of a small program, on three cores of a crowded machine. The later build also has that day's other fixes, such as the budget of memory.

| Time to | Before | After |
| --- | --- | --- |
| `main` | 87.8 ms | 88.6 ms |
| The first shared code of the program | 220 ms | 241 ms |
| The same in a more crowded series | 284 ms | 349 ms |

By the times at which classes were loaded, about 5 ms of the 21 went to the symbol table and 10 ms to hooks. We did not measure steady speed, as shared code is unchanged.
