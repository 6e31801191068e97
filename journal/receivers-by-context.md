# Receivers by calling context

**The problem.** Shared code ran at 99% of plain `java`'s steady speed, and nothing made it faster for good. HotSpot keeps one profile for a method, so a call in a helper looks megamorphic to each caller. Table stubs took 3 to 4% of a warm instance's time, and each such call also stops inlining.

## How the samples are taken

| Option | Verdict |
| --- | --- |
| Patch HotSpot's table stubs, and sample every 61st call. The prototype did this, in C. | It needs an instruction of known bytes in each stub, which only one encoding of classes has. It misses a call that C1 has inlined into a caller where it is monomorphic, which is the very case to find. Its table had two million contexts. |
| Use C1's report at every 1,024th call | Not tried. It is too rare, and strictly periodic. |
| A countdown before each virtual call of C1's | Chosen. It is one hook on the assembler, the same in JDK 21 and 25, and 24 bytes for each call. |

A context gets children only while it is mixed, and a call gets a root only once it has had two classes. So payments needs 4,400 contexts and documents 6,500, which is under 1 MB.

A context has six rows. At first a class without a row wore down only the weakest one. A test showed that two classes could then take that row from each other for ever, while five stale ones stayed. Now it wears down all rows, as in Misra and Gries's count.

C1's code from before the hook has no countdowns, and the JDK's helpers are among it. Discarding it would send running recursions into the interpreter. So its level is changed from 3 to 2, and the JVM then replaces it by its own rules.

## What keeps it right

- A guess is C2's own test for an exact class, with the table call behind it. So no count can change an answer.
- The class comes from C2's own factory, whose content is the compile's record. Capture needed one new line, to withhold a class that has no name.
- A class that is not of the type which the call names gets no test. That covers a lost interface, a method whose address is used again, and an inherited profile that lies.
- Rows hold bare addresses of classes. A hook behind `ClassLoaderDataGraph::do_unloading` clears the dead ones, which is before ZGC's handshake and so before anything is freed. A wrong first design packed a class and its count into one word: a thread that lowers the count could then write a dead class back.
- C2 assumes that the code behind a failed test can always be made, but an intrinsic may decline. So only that of `hashCode`, which never does, may stand there.
