# A trap of shared code stripped a method's first exception

**Found by** a model tester, at 160ad050.

**Showed as.** An instance's traffic had a null where its seeder's had none. The method's first `NullPointerException`, at another instruction, then had no message and no frames. Plain `java` gives both. We then found the same with range checks, and with a null that is stored into an array.

**Cause.** C2 throws an exception that the VM keeps once it takes a fault for frequent. It goes by counts of traps: any trap of that reason in a method with a handler, a trap at that instruction, or 100 in all that it has inlined. A lost bet and a fault have the same reason. Plain `java` profiles first and seldom loses such a bet, but shared code has another process's profile.

**Options.** Only the last was built.

| Option | Why not |
| --- | --- |
| Do not count the traps of shared code | HotSpot drops code by those counts, so we would need our own. The JVM's own code from a thin profile, which our brake causes, would leave the same counts. |
| Use the seeder's rule, which waits until code was dropped twice at one place | Shared code that is installed again is dropped at the same place again, with no fault. |
| Turn `OmitStackTraceInFastThrow` off | It is always right, but each frequent fault then goes through the interpreter. `frequent-fault-stays-in-the-interpreter` had a thirtieth of plain `java`'s speed. |
| Store where a fault has really happened, and ask that | Chosen. It does not depend on who has raised a count. |

**Fix.** `vm/KeptExceptions` notes each fault that the interpreter throws, by instruction and kind. C2 may throw the kept exception only there, in seeders too. Elsewhere it leaves a trap that drops the code if it recurs. The interpreter notes nothing for a null argument of `System.arraycopy`, a zero in `Integer.divideUnsigned` or an overflow of `Math.addExact`, so the traps of those three reasons count as faults if their action is that of a fault.

**A wrong guess.** We first counted every `null_check` trap outside `aastore`, since plain `java` loses the bets of intrinsics too. But it loses them only after C2 has compiled the call. A model tester passed `int.class` during the boot alone, and the call's first `NullPointerException` was stripped: `faults/claims/primitive-class-strips-the-first-exception`. We also forgot the zero divisor, so its frequent faults stayed traps: the same tester measured 155 ms against 2 for a million calls.

**Cost.** Seven or eight more hooks at an instance's start, and 33 KB. Frequent faults keep their speed: 3 million calls with one fault in 64 took 3 to 7 ms in an instance and 3 to 4 ms under plain `java` 25, for `addExact`, `arraycopy` and `Array.getLength`.

**What remains.** After an instruction's first fault, its later ones may be stripped, as under plain `java`. The set has 4,096 places, and a fault that finds none is judged as in any JVM. Counts of traps and of dropped code still steer what C2 optimizes, which changes only speed.

**Tests.** `faults/claims/trap-of-shared-code-strips-the-first-exception`, and `other-traps-strip-the-first-exception`, which tries five kinds and checks that frequent faults are still stripped. Two of the five went wrong before the fix. We found no bet that does so for a cast or a wrong store.
