# The order of a pack

**Problem.** A pack was in the order of the seeder's compiles by C2, which had been that of a boot. Since [the seeder profiles first](profile-first.md), C2 begins with the traffic's hottest methods, and the sweep
brings those that read jars and load classes last. So the code that a boot needs first came at the end of the pack. [An earlier entry](a-cheap-agent.md#not-built) had dismissed the order without noticing that.

**Decision.** An entry's place is HotSpot's number for the method's first code, which is C1's at about 200 calls. `seeder/Debuts` reads those numbers when a wait begins and when it ends.
The order of first calls would need a hook, and would put a method that the boot calls once ahead of one that it calls all the time.

**Result.** In [alternating starts](shortening-a-start.md) on one core, shop first answered after 10.6 s in place of 11.0, and its compilers took 1.52 s in place of 1.72. That is within the starts' spread, and the node was on the same machine.
A slow link should gain more, which we did not time. The seeder pays two passes over its methods.
