# aot-gives-no-lambdas-beside-the-agent

**Found by** a model.

**Shows as.** Once fleetwarm's own agent has started, the JVM takes no lambda's class from the AOT cache.

Class: P

Takes: plain use of `--aot`

Promise: docs/aot.md, the file spares a start most of its class loading, and only another agent or the flight recorder ends that.

Shows: shop takes 3 classes of lambdas from the file and makes 1,633 anew. Plain `java` takes 1,221 from the same file, and so does a start with C1 alone, as in the journal's figures. The small service showed it at 5a990681 too.

Cause: `OtherAgents` gives no cached lambda once the JVM's count of redefinitions is above 0, and `Reliances.discarder` raises that count itself. This was read, and not confirmed by a patched build.

**Test.** `faults/aot/aot-gives-no-lambdas-beside-the-agent`, which is expected to fail.

**Fix.** `--aot` was [deleted](../one-way-in.md), and this case with it.
