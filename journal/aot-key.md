# The AOT key

A model reviewer found that AOT caches had weaker copies of the fingerprint's rules, and model testers showed each. The key's sum could be forged, unknown flags counted as harmless, and any OpenTelemetry agent was trusted.

## SHA-256 before `execve`

The launcher must decide before a JVM exists, so the JDK's SHA-256 is out of reach.

| Option | Why not |
| --- | --- |
| A second JVM that hashes | It would add a JVM's start to every start. |
| `sha256sum` | Small images lack it. |
| Link OpenSSL or Nettle | The build asks only for a C compiler. One that followed the manual would lose its launcher. |
| The kernel's `AF_ALG` | Sandboxes may refuse it. |

So `sha256.c` is our own, with the processor's instructions where it has them. None of the others was built. `faults/aot/aot-key-follows-the-fingerprints-rules` compares both of its ways with `sha256sum`.

For a file of 146 MB, three runs of each on a busy machine took 0.04 to 0.08 CPU-seconds with the old sum, 0.11 with the instructions, and 0.40 to 0.51 without them.

We had accepted the old sum because it only had to notice accidents. That overlooked that it also names the file in the cluster.

## The key checks what the JVM checks

We had left times, order and layout to the JVM, on the guess that its refusal costs only the file. It also costs the JDK's own archive, and so all shared code.

The layout follows from the collector and the heap's size by rules that we did not want to copy. The key holds the options and the layout that they gave. A start with the same options trusts that, and any other asks a JVM.

## What stayed in C

The new logic for attaching and for revoked files is Java. The run of `prepare`, and the steps that make a file, are still C. Those steps share the sums, the layout and the reader of options with the start. The run must hand the service its arguments and environment byte for byte, and the test of free memory must come before a JVM starts. A move of the rest was not tried.
