# Keeping recursions within the stack

**Problem.** Three open cases showed a warm instance that overflowed its stack where plain `java` did not. There were two causes. A frame of C2's has room for all that it has inlined, and
so can be larger than the interpreter's. And the two tripwires discarded all compiled code, which sent the next descent into the interpreter.

## Large frames

| Option | Result |
| --- | --- |
| Look for a cycle within one compile | The design so far. It was mended twice, and cannot see a cycle through a call that is not inlined. |
| Give threads 8 MB | A model reviewer tried it. One method reached 59,026 levels compiled in 1 MB, and 23,012 interpreted in 8 MB. Threads with their own size ignore it. |
| Compile again with less inlining | Not built, as the method would be slower for good. So is a refused one, as it turned out. |
| Allow frames of twice the size, and double each thread's stack in a hook | Not built. No refused frame of payments or documents was that large. The main thread exists before the agent, so the launcher would have to size its stack. |
| **Refuse every frame that is larger at any call** | Chosen. Code that calls nothing is on a stack only once, so it may be as large as it likes. |

A seeder of each sample got 60,000, 16,000 or 12,000 requests, and then an instance got the same. Each figure is one run with the serial collector, on three busy cores. A seeder's
counts vary with the load, so gaps of a few percent in the last two rows say nothing.

| | payments | documents | shop |
| --- | --- | --- | --- |
| Compiles refused as `recursion`, before; with this rule; with the [check of the JDK's values](clean-values.md) too | 1; 33; 45 | 2; 71; 69 | 8; 50; 54 |
| `published_saved` | 4,065; 3,947; 4,066 | 3,664; 3,578; 3,562 | 3,027; 2,837; 3,070 |
| `installed_from_cache` | 4,119; 3,894; 4,006 | 3,597; 3,565; 3,560 | 3,144; 2,936; 3,128 |

**Wrong guess.** One or two compiles in a hundred sounded like nothing. But they are large methods, and many are hot: Jackson's `ReaderBasedJsonParser.nextToken`, H2's `Comparison.getValue`,
`Cursor.hasNext` and `IndexCursor.find`, `Formatter.parse`, Gson's `JsonWriter.value`, jsoup's `Tokeniser.emit`, CommonMark's `DocumentParser.parse` and the samples' own `Main.answer`
and `Main.handle`. I also guessed that this would cost only the start, as each instance's C2 compiles them. But it compiles them worse than the seeder did, since their callees' shared code
collects no profile, and is not inlined if it has over 35 bytes. After 240,000 requests to payments, 20 of 40 refused methods had C2's code, 10 had C1's and 10 had none of their own.

In payments and documents the worst call was always one of the compiled method's own, and the frame was 1 to 15 words too large. In 30 of 101 methods it was one word.

**What the rule does not cover.** An interpreted caller keeps its arguments on the stack while a compiled callee runs, where an interpreted callee would take them for its locals. So a
recursion that alternates between the two can need more than the interpreter alone. With eight parameters, `-Xint` served 2,140 levels and not 2,200. A warm instance served 2,080 and not
2,140. Plain `java` overflowed in two of six runs at those two depths, and in two of ten at 2,200 levels of a reviewer's program with 20 parameters, where `-Xint` served 2,500. So this is a matter of when methods are compiled. The rule leaves out the interpreter's operands and monitors, which
makes up for a part of it.

## What a tripwire discards

| Option | Result |
| --- | --- |
| All compiled code | The design so far |
| All code whose table of classes has the class | Not built. Code that has folded a static need not have its class there, and the local compilers' code would go too. |
| A table of ours, from class to code | Not built. The VM frees code without telling us. |
| **A list in each piece of shared code** | Chosen. It lies in a block that the VM frees with the code. A hook walks the code cache, which also finds code that only old frames still run. |

An entry names each class from which it folded a static, and an install adds the classes whose instructions the code has. `faults/claims/tripwire-misses-inlined-code` breaks both kinds
through an inlined method of another class. A deep recursion within the discarded code waits for C2, as [after a first trap](bugs/first-trap-overflows-a-recursion.md).

## Doubled stacks

**Problem.** The rule above was by far the largest refusal. In seeders of payments, documents and shop it turned away 29, 83 and 109 methods, with 7.8, 8.5 and 8.1% of the time in Java code
(`perf` for 12 s after 170 s at full load, one seeder each). The instance's C2 then compiled them with hardly any inlining.

| Option | Result |
| --- | --- |
| Prove that a call cannot recurse | Not built. Nearly every large method has a virtual call on some path. |
| Check the depth at each entry, and leave deep calls to the interpreter | Not built. The frames above that depth still need room from somewhere, and the first deep request would run in the interpreter, where warm plain `java` has compiled code. |
| Four times the stack | Not built. It would cover the last three frames in 10,000 methods. But a runaway recursion would touch 4 MB in each thread, and a stack of that size can get a huge page on an older kernel. |
| Run `main` on a stack of ours | Not built. Native libraries ask the C library where the stack lies. |
| Compile all of them again with less inlining | Not built for all, as these are the methods that gain most from inlining. |
| **Twice the stack, and less inlining for what is still too large** | Chosen. |

`heap.so` runs before the JVM has started a thread, and redirects the one call that sizes a stack. That leaves the main thread, which the `java` command makes first. That command reads only `-Xss`, and the JVM takes the last of `-Xss` and
`-XX:ThreadStackSize`. So the launcher gives both. Where it cannot be the last to speak, it doubles nothing, and the claim `DoubledStacks` keeps large frames out.

| Methods refused as `recursion` | payments | documents | shop |
| --- | --- | --- | --- |
| Before | 29 | 83 | 109 |
| With doubled stacks | 1 | 0 | 2 |
| With a second compile too, which calls the largest method of the deepest chain | 0 | 0 | 0 |

**What it costs.** A recursion that needs between one and two stacks now finishes, where plain `java` throws. A runaway one touches twice the memory.
The callee that a second compile leaves out stays uninlined in all its later callers too.

**Wrong guess.** I expected the cases on discarded code to need no change. They passed, but twice the stack would also have hidden their faults. Each now runs a second time with usual stacks.

## Threads that keep their size

**Problem.** The claim held for the process, though a thread that native code attaches, or that asks for over 256 MB, has no doubled stack. Both overflowed in shared code at depths that the interpreter serves.

| Option | Result |
| --- | --- |
| Double huge stacks too | Not built. The system may refuse, and attached threads would remain. |
| Test the thread at each entry of a large frame | Not built. It changes C2's prologue, though it would keep the code for all other threads. |
| **The claim is about all threads, and a tripwire discards the code that has it** | Chosen. `heap.so` notes such a thread, and that thread discards the code before it runs any Java. |

The main thread attaches itself again when `main` returns, so it does not count. Any other attached thread, such as a profiler's, costs the instance its large frames for good. Those had about 8% of the samples' time, and the loss was not timed.

**What failed.** The first hook ran on the starting thread. The new one was already on the VM's list and could not answer a handshake, so the JVM hung. The case with the huge thread showed that.

**Wrong guess.** I took the cases for steady once the code was gone. But one run in ten overflowed, and a later one that was logged did so in the instance's own C1 code, whose profiling frame is also larger than the interpreter's.
Plain `java` overflowed in two of six runs of that program, and with `-Xbatch`. Both cases now keep the local compilers from the recursion, and both still fail at f57a4e7b.

`large-frames-overflow-any-cycle` has the shapes of four older cases that pass without the doubling. On a build that claims it and does not double, all four of its trials overflow.

## A recursion that finishes

A doubled stack lets a recursion finish where plain `java` overflows. `java faults/lib/Depth.java KIND` prints how deep one method gets on a usual thread under plain `java`. Three runs of its compiled class gave the same number each time.

| Kind | Levels | Against the interpreter |
| --- | --- | --- |
| `cold` with `-Xint` (one run) | 7,867 | 1 |
| `cold` | 14,529 | 1.8 |
| `hot` | 39,341 | 5 |
| `after-a-larger`, where the C library hands out the stack of a thread that has ended | 126,721 | 16 |

So whether a recursion of between one and two of the interpreter's stacks finishes depends, under plain `java` too, on when it is compiled. The last row shows that plain `java` can also give a thread three times the stack that it asked for, with no option.

That does not cover everything. On the main thread, a recursion that needs between one and two stacks even in C2's frames always overflows under plain `java`, and finishes here.
`faults/stack/recursion-finishes-where-java-overflows` shows it, and these are the changes that we weighed against it.

| Change | Result |
| --- | --- |
| Usual stacks | Tried, in the case's second half. At its first deep call, plain `java` overflows on 30,000 levels, and an instance with usual stacks finishes. So the kind stays, and `cached-callee-overflows-a-recursion` comes back, where it is the instance that fails. |
| Keep the guard pages at the usual depth, and move them when an overflow finds large shared frames | Not built. It behaves at best as usual stacks do, which does not pass the case. It needs a walk of the stack in the signal handler. And nothing of ours runs when those frames return, so the thread would keep its extra room. |
| Overflow at the interpreter's depth | Not built. Hot plain `java` serves those 30,000 levels, so the instance would fail where plain `java` answers. |

**No change can close it.** The same call with the same argument overflows in a young plain JVM and finishes in a hot one, and when a JVM turns hot is up to its compiler's threads. So there is no one depth to imitate.
Even the hot depth is a setting of the compiler: `java -cp classes Chain 1000000 90000` overflowed in three of three runs, and with `-XX:MaxRecursiveInlineLevel=4` it finished in three of three.
An instance can only err to one side, and we chose the one where a request gets its answer. The doubling does widen that side, to twice hot code's depth.
