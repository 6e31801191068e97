# Porting to JDK 21, and beyond

**The problem.** Only JDK 25 got code, and most fleets run the long-term release before it. Two models did the port. They read the source and the DWARF of Debian 13's 21.0.13, and ran conda-forge's 21.0.10.

## The form

The build compiles `hotspot` a second time, with JDK 21's `javac` and `src/main/jdk21`. That folder has a description and four small classes. The symbols and hooks that both JDKs have are written once. The numbers are not shared,
so a new one does not compile for 21 until somebody has looked it up. A small difference is a constant in `Description.Make`, and `javac` drops the other JDK's branch.

JDK 21 has a compiled method in one block with addresses in its header, where 25 has four parts and offsets.

| Option | |
| --- | --- |
| A second `Relocator`, `Scopes` and `Bets`, or a patch for each address | Not built: it writes the capture twice. |
| Cut the block into 25's four parts as it is copied (`Parts`), and join them at the install (`Assembly`) | Chosen. The sizes that 21's header lacks travel in its cache of places, which an install sets anyway. The capture needed no change for it. |

## What the source showed

| JDK 21 | What we do |
| --- | --- |
| Fills its handler tables after the hook that copies the code | A later hook copies them. No safepoint lies between the two. |
| Leaves old bytes of the code cache between its tables | The block is zeroed when it is allocated. |
| Optimizes G1's barriers with all other code, so a region's shift may stand anywhere | The size of a region is part of the build. Compiling for the smallest region would be right for all sizes, but was not built. |
| Calls stubs with no relocation | `UnmarkedValues` cuts `mov r10; call r10`. The search for stray addresses refuses the rest. |
| Lists an inlined method only if an agent may redefine it | The agent sets that flag at its start, and a hook sets it for each compile. |
| Folds a class's modifiers from the VM's record | They are part of a shape. |
| Has one table for fields and calls, flips a dynamic call's index, and has one more cell before a profile's receivers | Numbers in the description |
| Has a security manager and another ZGC | Both run as plain `java`. |

## What only running showed

- **An update moves fields.** `JVMState` and `DirectiveSet` are 8 bytes longer in 21.0.13 than in 21.0.10, and a number from the DWARF crashed seeders. Both offsets are now asked of the running JVM. We compared the displacements in the
  functions of the classes that we read between the two libraries, and saw no third shift. No update before the tenth was tried, and the patch that turns 21 on refuses them.
- **A missing method throws another error in compiled code.** If a receiver lacks an interface's method or inherits two, the interpreter throws `AbstractMethodError`. Compiled code calls a stand-in, which has other words or throws
  `IncompatibleClassChangeError`. Plain `java` changed its answer after 160 and 370 calls. We first made the fuzzer take either, which would have let a wrong answer through. Now `MissingMethods` throws as the interpreter does, and code that is bound
  to a stand-in is refused. The fuzzer excuses that one line only where the JVM's own C2 compiles the programs.
- **A failed allocation deoptimizes its frame** before the code's handler can run, so `Array.newInstance` lost its top frame. It stays a call on 21. We did not time that.
- **Code from before the tripwires hid its stores,** because it listed nothing that it had inlined. Such code is now discarded.
- **A host may both call a function and have inlined its start.** `CallSites` takes the call as proof that there is no copy, so one of two calls went unheard, and 11 methods of `routes` were refused. We listed such hosts for both builds of 21 and for Temurin 25.0.3, and found no other copy.
- The pass over all methods keeps their classes alive, so a seeder's census waits while G1 marks. A redefinition does the same, under plain `java` too.
- Four things failed with no word, and each had a fault case that showed it: the slot of a virtual function in `heap.so`, the names of a cleaner's list and of the launcher's kind of `main`, and the hook for displaced code.
- The fuzzer's instances waited in vain for their marker method, whose entry had come to claim that `VirtualThread` is initialized. It now calls a native method.

## Runs

These are the runs of the port, when JDK 21 was behind a switch. [Turning it on](jdk-21-by-default.md) has the later ones.

The fuzzer ran 1,350 seeds in batches of 50, with G1, the serial and the parallel collector, with and without compressed references. 250 of them ran on 21.0.13. It found no fault in 451,512 installs and 29,957,201 lines.
The machine was overloaded, and about a sixth of the services were never seen in cached code. 200 seeds on an earlier commit had found no fault either.
All eight samples passed `WarmStartIT`, changed to take them all and that JDK. Each had one collector, 1,331 to 1,605 installs, and over 14,000 checked answers.

The areas claims, secrets, agent, seeder, stack and seeding ran once on 21.0.10, and each case that we then fixed ran again. Eleven cases use the API for class files. They passed in a copy that uses 21's internal form of it.
These do not pass:

| Cases | Why |
| --- | --- |
| `enum-keys-change-order` | A warm instance has other identity hashes than a cold one. By reading, our threads link a class that the service would have linked. That was not traced. |
| The last part of `seeder-keeps-undeployed-plugins` | Plain `java` 21 also keeps all ten plugins beside that agent. |
| `constant-taken-for-object-header`, `secret-in-a-handle-or-a-table-is-published`, `jdk-properties-set-in-main`, `await-misses-recv-on-a-unix-socket`, `await-passes-for-failed-constructor`, `conda-jdk25-cannot-seed` and ZGC's | They need JDK 25. The second passed in a copy with three of its six hiding places. |
| `explain-trusts-another-users-socket`, `await-passes-without-access-to-proc` | Another user cannot start that JDK from root's folder. |

One short run of `lab compare` on busy cores, with two cores and G1, gave payments 97% of plain `java`'s speed and routes 77%. They lost 1.4 s against 8.7 s, and 1.0 s by their own speed against 1.8 s.
That was before the hook on receivers and the fix for `routes` above. **The gate on steady speed is not shown to hold.**

## What is left

- Temurin's 21 could not be installed here.
- `secrets/CleanValues` lists the values of JDK 25. One that only 21 has is loaded and not folded.

## Other JDKs

A model looked at three, and none was ported.

| JDK | What stands in the way |
| --- | --- |
| 17 | Its compiler interface keeps no record of what C2 has folded. The claims on folded values are read from that record. |
| 26 | A `jmethodID` is no pointer any more, and we read methods through it. |
| 27 | It has no JVMCI, whose tables give us some published names. Those would become unpublished numbers. |

For a port, run `ConformanceTest` and `checks/numbers.py` first.

## Arm

**A port cannot be proven without the hardware.** C2 runs under qemu, but in a model's trial qemu showed neither a missing flush of the instruction cache nor a missing fence. Those are the two new ways to go wrong.

The description would be one for each JDK and processor. All hooks and procedures are written against `machine/Procedure`, so that class needs a second back end, and they need no change. These know x86 too:
`Native`, `Detours`, `CallSites`, `Hooks`, `Joining`, `Suspension`, `FramedCopy`, `Blob`, `Relocator`, `UnmarkedValues`, `AddressCheck`, `Patching`, `Sampler`, `Frames`, `Processor`, `SharedObject`, `WideStacks` and each number of a system call.
The hard part is that an address spans several instructions, and that calls may go through trampolines. So patches need new kinds, and the search for stray addresses needs a decoder. Installs need a flush of the instruction cache, and
each note that a hook leaves for another thread needs a fence.
