# ZGC

**It is unfinished, and off.** `-XX:+UseZGC -Dfleetwarm.zgc=true` turns it on. A model wrote it. We took it before [JDK 21](porting-to-jdk-21.md), since it needs about a hundred lines.

| What differs | What we do |
| --- | --- |
| Barriers have relocations, which `register_nmethod` fills with the current colours. | They travel unchanged. The seeder's copy is taken before they are filled. |
| We had borrowed their type to mark the base of compressed classes. | An unused format of that type crashed the seeder, whose own code has the mark too. The mark is now an entry guard, which x86 does not use. |
| Mirrors, loaders and global handles hold coloured pointers. | `vm/Roots` reads them through the VM. A thread's own local handles need no barrier. |
| A waiting compiler's local handles are stale after a relocation has begun. | The reader first calls `StackWatermarkSet::start_processing` for that thread. |
| The installer's array of objects holds coloured pointers. | It calls `obj_field_acquire`. |
| `nmethod::oop_at` takes a lock of armed code, and a draft has none. | The draft is disarmed before its bets are checked. |
| A `jmethodID` can lead to a method whose loader is already dead. | `holderOfId` gives null if the loader's holder is. |
| There is no card table, and marking has another flag. | `UnmarkedValues`, `Hooks` and `Marking` ask `Zgc`. |

## Runs so far

All were on Temurin 25.0.3, on three busy cores.

- **The fuzzer:** seeds 0 to 9 gave no fault, with 10,118 installs and 2,701 verified collections. Nor did seeds 25 to 49, with 15,066 installs. Those took 154 s on one core, so 2,000 need a free machine.
- **The area `claims`:** 54 passed, 10 are open, and 2 failed. In `joined-text-keeps-its-old-value` plain `java` crashes too, in the case's own use of `Unsafe`. In `dead-locals-fill-the-heap`
  the control, which has no shared code, already differs from plain `java`. Both need a form that fits ZGC.

## Before it is turned on

1. `fleetwarm lab fuzz --java --collectors Z --programs 2000`.
2. `COLLECTOR='-XX:+UseZGC -Dfleetwarm.zgc=true' ./check agent aot claims secrets seeder stack`. A case that names its own collector ignores that variable.
3. Every sample: `fleetwarm lab bench java --collector z --java-option=-Dfleetwarm.zgc=true`, and the figures.
4. Review each walk over the VM's metadata for **concurrent unloading**. Being in the VM holds off the freeing of a class, but no longer its death. Whatever turns a class's address into its mirror must
   first ask the loader's holder, as `holderOfId` does. The readers of receivers in profiles, the inherited profiles and the lookouts have not been reviewed so. Add a case that unloads plugins without pause.
5. `heap.so` adds no room to ZGC's heap. It needs `ZArguments::create_heap`, and both of ZGC's pools hidden, as each has the whole heap's limit.
6. Add ZGC to `EncodingsIT` and to the doctor's collectors. `OperatorIT`, `PlainStartIT` and two cases use it as their JVM that cannot seed, and then need Shenandoah or Epsilon.
