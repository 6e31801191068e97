# Review: receivers by calling context

This is by a model that wrote none of it. It covers [the design](../receivers-by-context.md), its claims and its one new case.

## Found

- **A guess could cost a method its entry.** A test inlines its receiver's method, and if that called a private handle, the caller was refused. 9ac57d25 had shared that caller. Now a method that would get no entry is compiled once more without guesses. `seeder/shared-helper-goes-through-a-table` has such a caller, and failed before. The cost is one compile for each refused method that had guesses. On other requests than the author's, one seeder each of routes refused 15 compiles as private without contexts, 15 with them, and 13 with this fix. So the author's rise did not repeat, and the fix's gain there is within noise.
- **Frames grow, within the promise.** In a walker of trees with six kinds of node, a chain of the simplest kind overflowed at about 4,900 levels in the interpreter, 45,000 under hot plain `java`, 71,000 in a warm instance without contexts and 23,000 in one with them. Each is one run, in steps of a quarter. The known issues now say so.
- An interface's call of a method that is no longer public throws with another message than the interpreter's. That call had no guess, and hot plain `java` does the same. The guarantees now list it.

## Checked, with no other fault

- **Claims, by reading.** A guessed class comes from C2's factory, and its method from the same `resolve_invoke` with the same arguments as for HotSpot's own profile. So it takes the same claims: its shape, and the loader of each ancestor. The agent's classes are left out by the sampler and again by the encoder, and a stored context has only the classes and methods that a profile may name.
- **Selection, by running** a seeder and instances against plain `java`: a default, conflicting defaults, a missing method, static and private namesakes, a package-private namesake in another package, a null receiver, and a redefined receiver. One receiver overrode a package-private method in the seeder's loader and not in the instance's, and the other way round.
- **The sampler.** A seeder and an instance ran 200 virtual and 13 platform threads, one of which overflowed its stack again and again, beside redefinitions and a new receiver class every few milliseconds, from a dying loader or hidden, with its array class. They checked their own answers, with arguments in every register and on the stack. That ran on JDK 25 with ZGC and compact headers, and on JDK 21 with G1 and the flight recorder. Each passing class was unloaded. It ran once more on JDK 25 with the parallel collector and the flight recorder, and exited while all threads ran.
- **Inherited contexts.** Damaged ones throw before the heir has used anything. Version 1 has a unit test.
- **The fuzzer**, with the fix: 130 programs on new seeds had no fault. 70 ran on JDK 25, of which 50 inherited false profiles and contexts, and 60 on JDK 21.
- **Memory.** `SeedingRoom` measures the room that is left, so the extra 39 MB count as they come, and its reserve is 96 MB. `seeder/seeder-runs-out-of-room` passes. A seeder that has stopped keeps its guesses.
- **The case** passed 12 times of 12 over both JDKs, with a load average of 100 to 230 on 32 cores. Its waits are for conditions.

## Not checked

Speed, a seeder's peak memory, an AOT cache, a real profile of version 1, signals other than the JVM's own, and a stale class pointer other than by reading and that stress. The gate of 2,000 fuzz programs is not met.
