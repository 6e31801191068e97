# Which hooks put C2 into a state that HotSpot never does?

One hook [crashed ordinary services](bugs/late-parameter-class-crashes.md). Its comment said that C2 copes with a descriptor's unloaded classes, as it must when a load fails. That guess was wrong: after a failed load, the value is always null.

A claim that the class stays unloaded would have cured instances, but not the seeder, which crashes inside C2. Loading the classes on our own threads would run the service's loaders there. So HotSpot loads them as usual, and our threads leave out each request that would load one.

A model then read every other hook. These verdicts come from reading the hooks and from its knowledge of C2, and are no proofs. No debug build of the JVM was run.

| Hook | What C2 meets | Verdict |
| --- | --- | --- |
| Skipping a descriptor's classes | An unloaded class with real values | Unsound, and taken out |
| `Hooks`: tracing, copying, zeroing, lookalikes, background compiles | Nothing that its graph depends on | Kept |
| `Hooks`: the base of classes | A longer form of one instruction, when the code is emitted | Kept |
| `Steering`'s flags and processor features | What a user can set, changed while no compile has begun to parse | Kept |
| `Folding`, `Steering.hide` | A final that is no constant, like `System.out` | Kept. The Vector API needs its constants, and is refused first. |
| `Faults`, the cutoff, checked copies | Other counts of traps, which a profile can have | Kept |
| `Corrections`: receivers, allocations | No method found, or an intrinsic that declines | Kept |
| `Corrections`: failed arrays | The way in which `clone` allocates | Kept |
| `Corrections`: compact headers | A load with a wider type | Kept |
| `Joining`: chains that are left | A chain that is no candidate | Kept |
| `Joining`: pieces | Constant fields, which are claimed | Kept |
| `Joining`: disguised constants | A constant node without its flag, during one replacement | Kept, though HotSpot never has this state. The node's type stays true, and C2 takes the path for any string. |
| `Receivers` | Fewer rows, or one class in two rows | Kept. Each guess is guarded. |
| `Profiles`, `Foresight`, `Graft` | Other counts and sizes; receivers that are initialized and fit the call | Kept |
| `CompiledStores`, `CallChecks` | Tests that C2's own functions build | Kept |
| `NanChecks` | The graph of `x != x`, and a trap before the instruction | Added later, and judged only by its author. The comparison's node is made as a subtraction's and given its kind. The disassembly shows that both constructors leave the same bytes otherwise. |

The reading found one more gap. If a parameter's class is missing in the seeder, C2 is in a state that HotSpot knows, but an instance's loader may find the class. Such code is now refused. No case shows that yet.

The stock JVM's fuzzer now has such parameters, in `Latecomers`.
