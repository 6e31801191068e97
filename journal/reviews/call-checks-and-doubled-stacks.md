# Call checks, descriptors and doubled stacks

A model reviewed 47a97df7 and e0df8ec6, as they stood at 7f5d5b0f.

**Found.** `Stacks.areDoubled` takes an initialized `Continuation` for a virtual thread, but JDK 25 initializes that class at each start. So under G1 code with a large frame is never installed. It is under Serial, and at 5a990681 under both. By reading, G1 also loses all hand-overs. `parked-virtual-thread-overflows-on-large-frames` does not notice, since its control does not require cached code.

**Tried.** Null and mistyped method and variable handles, `Object`'s methods through an interface, and sized, negative and nested builders, with seeders that had and had not met the nulls. All 18 methods ran on cached code and answered as plain `java` did. Four methods with late classes were shared by neither release, so they show nothing. The fuzzer finished 100 programs from seed 91000000, without a fault.

**Changed tests.** The two commits change no script. `seed` in `faults/lib/common.sh` is stricter than before. `Races` only passes a new argument, and is as strict.

**Only read.** Intrinsics, JVMTI's field ids, leaving a method to C1, and what entries leak.
