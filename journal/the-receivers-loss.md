# The receiver's loss was mostly the machine's

**Problem.** A seeder ran its own code at 98% of plain `java`, and its instances ran the same code at 92%. Nobody knew why.

All runs are of payments with the serial collector, on a busy virtual machine without hardware counters. A *pair* shares one core, and is compared in answers per CPU-second. These runs counted answers and did not check them.

## The same code was evenly slower

`perf` took 20 s of samples from a plain JVM, a seeder and its instance on one core (521975d5). A request took 207, 238 and 255 µs. In the 142 hottest methods that both ran as the very same machine code, the instance
took 5.6% longer in the median, and as much longer in the VM's stubs. So the cause was not in any method.

## It depends on where the kernel finds the pages

Five plain JVMs with the same options were then compared. Two had been started when the machine's memory was fresh, and three twenty minutes later.

| Plain JVM | Physical 2 MB frames under its 149 MB of heap; under its code | In a pair with an early one |
| --- | --- | --- |
| Early, two | 1,100; 420 | 95 to 106% |
| Late, three | 7,000; 1,180 | 88 to 91% |

The late ones were evenly slower too, in compiled code, stubs and the collector. The likely mechanism is the second level of address translation, which we cannot count here. A seeder always starts before its instances, and the lab's twin before
the starts that it is compared with. A seeder that was started late was slower than its instances.

With `-XX:+UseTransparentHugePages` on every JVM the order no longer matters. Each JVM then ran alone for 40 ms in turn, and the agent's threads were left out:

| After c630dad8 | Of plain `java` |
| --- | --- |
| Four plain JVMs | 98, 102, 100, 100 |
| The seeder | 91 |
| Four of its instances | 91, 92, 91, 92 |

**So give every JVM huge pages when comparing code.** We do not turn them on for the code cache alone, though `madvise` could: plain `java` gains as much from the flag.

## The suspects

| Suspect | Test | Result |
| --- | --- | --- |
| Hot code lies among cold | With small pages: the [heat map](handing-over.md) against none, or the 850 hot methods [installed again](patches/moving-hot-code.patch) side by side | Sampled pages fell from 1,040 to 930, or from 1,080 to 820. Eight pairs of ten instances gave 101.0%, from 98.4 to 103.8. Kept, since it takes ten lines once there is a map. |
| Inline caches that went megamorphic in the boot | The VM cleared them all in a warm instance | No change beyond the noise of 2% |
| Shared callees may not be inlined | The ban was lifted | No change, in two instances |
| The interpreter and C1's code | `perf` | Under 0.3% of the time, part of it the agent's |
| The idle agent | `perf` | 0.1 to 0.2% of a core, with the sampling |
| Methods without shared code | `perf` | 8 to 13% of the time. The instance's C2 inlines almost nothing in them, since their callees have no profile. |

Entry barriers, far calls and the limit to AVX2 are the same in a seeder, and were not timed again.

## Wrong guesses

- *Half of the loss is placement.* One instance with its hot code side by side ran 4% faster than one without. But it had been 3% faster before its code was moved. Compare a process with itself, or use many.
- *More JVMs on one core save time.* With seven on a core, whatever an agent does by the clock counts seven times, and each finds the caches cold. Instances ran at 82% there, and at 90% in turns of 40 ms.

## Not built

Profiles could travel for the callees of hot methods that are not shared, so that the instance's C2 inlines as the seeder's did. We estimate the gain at 1%. Sharing those methods is better, and has been going on.
