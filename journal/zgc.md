# ZGC

**The problem.** A service under ZGC ran as plain `java`. ZGC moves objects and unloads classes while all threads run, and our readers of the VM counted on safepoints for both. A model did all of this work.

| What differs | What we do |
| --- | --- |
| Barriers have relocations, which `register_nmethod` fills with the current colours. | They travel unchanged. The seeder's copy is taken before they are filled. |
| We had borrowed their type to mark the base of compressed classes. | An unused format of that type crashed the seeder, whose own code has the mark too. The mark is now an entry guard, which x86 does not use. |
| Mirrors, loaders and global handles hold coloured pointers. | `vm/Roots` reads them through the VM. A thread's own local handles need no barrier. |
| A waiting thread's handles and locks are stale after a relocation has begun. | `Roots.refresh` brings them up to date: a compiler's for the reader, and a suspended thread's at a seeder's exit. |
| The installer's array of objects holds coloured pointers. | It calls `obj_field_acquire`. |
| `nmethod::oop_at` takes a lock of armed code, and a draft has none. | The draft is disarmed before its bets are checked. |
| A `jmethodID` can lead to a method whose loader is already dead. | `holderOfId` gives null if the loader's holder is. |
| A compiled read of a referent through `Unsafe` does not keep it alive. | `vm/Referents` reads it through the VM. |
| The heap starts at 1,024 times 2^32, so two offsets in a method's header can look like an object. | The search for stray addresses passes over such words. It had refused 29 methods of payments for an address, and refuses `String.hashCode` without this. |
| Both memory pools have the whole heap's limit. | `heap.so` hides its room in both. The soft limit stays plain `java`'s. Without compressed references no size is a border, so every heap grows. |
| There is no card table, and marking has another flag. | `UnmarkedValues`, `Hooks` and `Marking` ask `Zgc`. |

## Concurrent unloading

ZGC unlinks dead classes and code, has a handshake with every thread, and only then frees them. So a procedure that stays in the VM can meet what is dead, but not what is freed. We read each of ours against that rule.
What HotSpot does is from the reviewer's recollection, as ZGC's source of 25 was not opened.

| Who reads | Why it holds |
| --- | --- |
| The lookouts, `MethodState` | They go from a `jmethodID` or a live loader's dictionary to numbers, within one procedure. |
| The passes over all code | They ask `is_unloading` before they read more than a header. |
| `Loaders` | An unlinked record keeps its link to the next. A loader is taken only from its holder, which is null once it is dead. |
| `Receivers` | It reads a class's loader in the VM, and leaves dead rows to HotSpot's own function. |
| `Profiles`, `Will`, `Graft` | They only compare a profile's addresses with those of classes that they hold, and write only such. |
| `RecordReader` | The waiting compiler's handles keep all that it has seen. |

That reading found the stale locks at a seeder's exit, which no program has shown. **Our wrong guess was that classes were the danger, and it missed the one bug that we then saw.** In its first hundred seeds the fuzzer's verified heap held the mirror
of an unloaded lambda form. `Accessors` reads a class's soft table of reflected members through `Unsafe`, so as not to count as a use. G1's compiled barrier tests for a referent, and ZGC's does not.
`ReferentsTest` held over 5,000 cleared objects in each of three runs before the fix, and none in ten after it. That the fuzzer's crash took this path is inferred, not traced.

## Runs

All were on Temurin 25.0.3, on busy cores.

**The fuzzer** began anew after the fix for referents, as `fleetwarm lab fuzz --java --collectors Z`.

| Seeds | Build | Result |
| --- | --- | --- |
| 0 to 1,499 | With that fix | No fault |
| 1,800 to 1,999 | A later one, with `--inherit` | No fault |
| 1,500 to 1,799 | With the fix for headers, at idle priority beside a full check | 128 faults, each a line that the starved cache was away or back. No answer differed. |
| 1,500 to 1,799 again | Nearly the same, at the usual priority | No fault |

**The samples.** All eight ran with code installed, and every answer was right. Their seeders and twins were cut short and shared their cores, so the speeds of these runs say nothing: payments gave 102% in one and 86% in another.

**The areas agent, aot, claims, secrets, seeder and stack** ran once with `COLLECTOR=-XX:+UseZGC`, before the last two fixes: 199 cases passed, 17 are open or only reported, and eight failed. Some name their own collector.

| Case | Why it failed |
| --- | --- |
| `joined-text-keeps-its-old-value`, `folded-piece-keeps-its-old-bytes` | They had the offset of a string's bytes under compressed references. They pass now. |
| `agent-brings-jdk-classes-and-names` | Plain `java` loads three more classes without archived objects. The case now asks it, and passes. |
| `heap-keeps-its-initial-size` | It is about G1. |
| `species-in-a-lambda-is-hidden` | Plain `java` makes no vector code of it under ZGC. |
| `dead-locals-fill-the-heap` | Plain `java` runs out of memory on its large request, as does the seeder. The instance served it. |
| `aot-stops-a-child-with-xshare` | Both children print the same complaint of the JVM's, with the time in it. |
| `conda-jdk25-cannot-seed` | It was given no second JDK. |

The area `zgc` and a row of `EncodingsIT` run in every check.

## Left

- JDK 21 has two ZGCs, of which neither is described. It runs as plain `java` under both.
- Other builds of JDK 25 have not run under ZGC.
- An instance does not ask ZGC to give back its initial heap, as it asks G1.
