# Serving JDK 21 by default

**The problem.** [The port](porting-to-jdk-21.md) was behind a switch, and the checks ran 11 cases on it. A run of 247 found four that failed only there, and 15 that did not compile. None of the four was among the 11.

## Failed allocations

Three of the four had one cause. On JDK 25 a flag of a thread keeps a failed allocation from being reported. Shared code needs that to redo an allocation in the interpreter, and a seeder needs it so that its own failure does not set off
`ExitOnOutOfMemoryError`. The port had concluded that 21 has no such flag. It has one under another name, `_in_retryable_allocation`, which is there for JVMCI. With that offset the same hooks serve both JDKs, so the switch between them was deleted.

The fourth, `agent-brings-jdk-classes-and-names`, passed without a change of its own, once every JVM started through `start.so`.

## Found on the way

- **Three modules that only JDK 21 has were not known as the JDK's.** One of them, `jdk.random`, is in most services. So by reading, such a start went through the index of the whole runtime image for its fingerprint. We did not time it.
- **JDK 21 compiles a handler that has never run,** where 25 leaves a trap. So an entry also waits for the texts in its `catch` blocks, until the service or C1 has interned them. We did not count such entries in a real service.
- [A lost frame beside a mapped file](bugs/mapped-fault-lacks-the-frames-of-unsafe.md) looked like a fault of the port, and was on both JDKs.
- **A seeder that ran as plain `java` did not tell `await`** from an init container's copy, since the launcher gave JDK 21 the jar for 25. Only the launcher's area showed that.
- **A jar that was only touched counted as changed,** so the instance stayed cold. JDK 21 keeps a jar's end record in one array with its index. Only the fingerprint's area showed that.
- In `full-heap-skips-a-finally`, plain `java` 21 skips the `finally` too, once its own C2 has compiled the loop. So that case has no reference there.

## Cases that did not compile

| Option | |
| --- | --- |
| Skip them on 21 | They test weaving and generated classes, which services on 21 do as well. |
| Rewrite them on ASM | Not built: it changes 16 cases on 25 too, and puts a library on each class path. |
| Adapt a copy of each source to 21's internal form of the API for class files, and to its preview of foreign memory | Chosen. It takes ten substitutions and one small class, and the programs on 25 stay as they were. |

## What the checks run

The five areas that depend on the JVM's internals cost about 70 minutes of CPU time, by their costs on 25. `checks/on-jdk-21.txt` names each case that they leave out. The launcher's and the fingerprint's areas would add 55 minutes, so only the cases that found a bug on 21 and two more run there.
The rest of those areas, the unit tests and the lab's integration tests do not run on 21 in the checks.

## The numbers

conda-forge's and Temurin's builds come without debug information. Debian 13 has it for 21.0.13 and 25.0.5, in packages of 700 MB together, which a machine with Debian 12 can download without installing them. gdb works out 158 of 21's 168 numbers, and 154 of 25's 165.
None differed. The others are bit fields, places of virtual functions, which gdb 13 gets wrong, and a few that only code has.

The numbers stay in the source, and `--write` generates them there. Generating them in each build would make it need that download. The check so holds for Debian's builds. For any other, each start compares the published offsets next to ours.
It fails when Debian's next update moves a field, which is when we want to know.

## Runs

All were on conda-forge's 21.0.10 and overloaded cores, and nothing was timed. Each case that the checks enforce there has passed once. The fuzzer ran 150 programs, 50 for each of three collectors, and found no fault.
Of the fingerprint's cases, two need Jetty, which Maven could not download on that JDK; one needs a program of several source files; and one takes heaps of 3 and 29 GB for one build, whose regions differ in size.
A seeder inherited profiles from 21 to 25, and from 25 to 21.
