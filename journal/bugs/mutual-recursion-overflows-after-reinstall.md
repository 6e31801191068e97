# Code that was put back overflowed a recursion through two methods

**Found by** a model tester, in [the fix for a method that calls itself](reinstalled-code-overflows-the-stack.md).

**Showed as.** An instance whose traffic took a branch that its seeder never had overflowed at 11,000 levels, which plain `java` handled in C1's code.

**Cause.** There were two. A dropped entry was installed again over C1's code, unless its method called its own name. And while code came in, the brake kept C1 from a method that had had 3,000 calls.
Either way the next trap left the whole descent to the interpreter.

**Fix.** Code goes in again only if its method has no other and waits for no compiler, which the install checks under the VM's locks. A method that has lost its code, and has since had the calls after which plain `java` asks C1, is given to C1.
One that calls its own name is given to C1 at once. The brake had also made `reinstalled-code-overflows-the-stack`'s program overflow, in 14 of 27 runs on overloaded cores.

**Cost.** Such methods go on to the local C2. Payments answered 200,000 requests on one or two loaded cores, three times for each version, each of which had one seeder. "After" is a draft that counted all of a method's calls:

| | Installs | The local C2's compiles |
| --- | --- | --- |
| Before | 4,313 to 4,324 | 217 to 245 |
| After | 4,162 to 4,184 | 233 to 253 |

The other samples were not measured.

**What failed.** Following calls through the method's class, and then the check at the install alone. Both missed the brake.
The request to C1 at first ignored a method's `CompileThresholdScaling`, and `FuzzIT` then waited in vain for such a method's cached code.

**Kept.** The older rule also denies a second chance to a wrapper that calls another object's method of the same name. That may be a chain of its own kind, and without the rule payments had only 37 and 54 more installs in two runs.

**Left.** [The first trap](first-trap-overflows-a-recursion.md). Also, with the fix `reinstalled-code-overflows-the-stack` went wrong once in ten runs on overloaded cores, and the cause was not found.
Over 450 more starts of its program with the compilers' log did not repeat it, also with C1 starved or its queue's timeout at 0. With a `Tier3InvocationThreshold` under 128, a method that calls its own name is not given to C1.

**Test.** `faults/stack/mutual-recursion-overflows-after-reinstall`.
