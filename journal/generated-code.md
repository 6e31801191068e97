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

**What is left.** The JDK orders the conversions of several arguments by hash codes. So the form of a member with two kinds of them often has other bytecode in an instance, and its claim keeps the code out. Forms that many handles share have no name.

## Loops and proxies

Neither is built. The dear loops are in ordinary methods that the boot runs before their code has come, such as `StringLatin1.replace`, so an entry for the loop would come too late as well. A proxy numbers its statics in any order, so its code
would need a name for each by the method that it holds.

## What is still refused

In percent of the seeder's time in Java code, from one seeder each.

| Cause | Where | Share |
| --- | --- | --- |
| Methods that OpenTelemetry has woven or generated. One name with unknown words once kept their users out too, and made it 5.6. | quotes | 3.4 |
| A proxy's own methods; users of Hibernate's proxies, whose fields have random names | shop | 0.9 |
| A handler for `VirtualMachineError` beside any use of `Unsafe` | Lucene in documents | 0.3 |
