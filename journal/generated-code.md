# Code for what each JVM still compiles itself

**Problem.** Method handles' forms, proxies and running loops had no entries. To find their order, a warm instance of each sample logged its compiles for 45 s at full load. The figures are the compilers'
milliseconds by the clock, from one run each on a busy machine, with the number of compiles in brackets.

| Compiled by the instance | payments | documents | shop |
| --- | --- | --- | --- |
| Forms | 154 (188) | 61 (57) | 362 (327) |
| Running loops | 146 (14) | 183 (21) | 301 (28) |
| Proxies | 20 (18) | 0 | 108 (110) |
| Other generated classes | 0 | 0 | 12 (16) |
| Ordinary methods, for scale | 2,965 (2,131) | 4,048 (2,688) | 10,961 (6,711) |

Forms also had 3.7% of payments' steady time in its seeder, and 2.2% of shop's.

## Forms

Nearly all busy forms are reflection's. After 127 calls the JDK gives an accessor's handle a class of its own, which no constant leads to.

| Option | Result |
| --- | --- |
| Watch for new hidden classes, and look up what each one's handle reaches | Not built. It would find a form sooner, but needs a second search in the receiver. |
| **Name a form by its member, and ask for it in turns, as for a lambda** | Chosen. The name follows the class's table of reflected members to the accessor's handle. All other claims are as for a constant handle. |

On payments 116 of 156 compiled forms got entries. The instance then compiled 60 forms in 83 ms, where it had compiled 188 in 154 ms. Its time in locally compiled forms fell from 2.0 to 0.7% (one run each). The gain in lost capacity
is too small to time.

**What failed.** The first entries were slow. Reflection binds a 0 to its unboxing handle, which passed for a private value, so the seeder hid the form's own handle from C2. An accessor's handle now counts as the JDK's work, like a call site's.
A form that does hold a private value is refused.

**What is left.** The JDK orders the conversions of several arguments by hash codes. So the form of a member with two kinds of them often has other bytecode in an instance, and its claim keeps the code out. A test confirmed it: a method that takes an `int` and a `long` got its form's code in an instance that had drawn as many identity hashes as its seeder, and failed `SameBytecode` after three or seven more. Methods with only references kept theirs. Forms that many handles share have no name.

## Loops

They are not built. The dear loops are in ordinary methods that the boot runs before their code has come, such as `StringLatin1.replace`, so an entry for the loop would come too late as well.

## The JDK's proxies

[A patch](patches/inlined-proxies.patch) against f0f1c555 lets shared code inline a proxy's method. It is not applied.

Each process numbers a proxy's statics and orders its constant pool in its own way. So the patch names a `Method` by the proxy's method that loads it, and leaves that operand out of the bytecode's digest. It refuses code that holds
a static's offset, reads from the `Method`, or may have a trap with a place in the pool. A proxy's methods get no entries of their own, and those of CGLIB and ByteBuddy are not covered.

| Check | Result |
| --- | --- |
| The kernel `Proxied`, in percent of plain `java` (two seeders each, on an overloaded machine) | 90 and 98 without the patch, and 100 and 105 with it |
| Its case, whose instances have the statics in another order than their seeder | The same answers and exceptions as plain `java`, in one run |
| Twelve random programs with 24 proxied methods each | The same |
| Twenty of the fuzzer's programs, which have no proxies | No fault |

**Why it is not applied.** No service was timed with it. A seeder then no longer keeps C2 from proxies beforehand, so a caller whose handler reads its `Method` uses up one of its six compiles, and Spring's handlers do read it.
A reviewer also noted that the digest leaves the operand out for any subclass of `Proxy`. That is safe only while a seeder refuses those that the JDK did not make.

## Woven methods

Claims do not keep them out, since `SameBytecode` already covers a method as it is after all agents. Privacy does: an agent can choose the instructions that it weaves by a setting, and an entry would show them. Checking only their names and literals
would leave that open, so it was not added. A sound rule would match the woven instructions against the advice in the agent's jar. A run to time the weaker rule on quotes did not finish, so the gain is not known.

## What is still refused

In percent of the seeder's time in Java code, from one seeder each.

| Cause | Where | Share |
| --- | --- | --- |
| Methods that OpenTelemetry has woven or generated. One name with unknown words once kept their users out too, and made it 5.6. | quotes | 3.4 |
| A proxy's own methods; users of Hibernate's proxies, whose fields have random names | shop | 0.9 |
| A handler for `VirtualMachineError` beside any use of `Unsafe` | Lucene in documents | 0.3 |
