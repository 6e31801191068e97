# Review of the fixes to claims and traps

A model that wrote none of them read 44dd3ee4, d66738fd, 079ca20a, 7fc453e1, 283137fb, ca8efe36, bc5f26b1 and 44a4b05b, and tried to break them. It ran Temurin 25 and conda-forge's 21 on one Intel machine. *Before* is 642e7c48.

## Finds

| Case | JDK | Before | What goes wrong |
| --- | --- | --- | --- |
| [`full-heap-drops-a-frame-without-a-handler`](../bugs/full-heap-drops-a-frame-without-a-handler.md) | Both | Wrong too | A lock stays held, if the method that takes it has no handler. |
| [`primitive-class-strips-the-first-exception`](../bugs/primitive-class-strips-the-first-exception.md) | Both | Wrong too | A first exception has no message. 283137fb fixed it. |
| [`intrinsic-skips-a-callee-behind-a-handle`](../bugs/intrinsic-skips-a-callee-behind-a-handle.md) | Both | Wrong too | A woven method is skipped. |
| [`unsigned-division-by-zero-stays-a-trap`](../bugs/unsigned-division-by-zero-stays-a-trap.md) | Both | Right | A loop is 75 times slower. 7f69969c fixed it. |

*Before* was run on JDK 25 only.

## What held

Each of these ran once.

- **Removed objects beside handlers.** Ten methods met a trap with a full heap: two kinds of merged object, a resource, an iterator, a lambda, an array, a monitor, a builder, boxes and an `Optional`. All had shared code and answered as plain `java`, on 25 with G1 and Serial, and on 21 with G1. Before, six left a lock held.
- **Intrinsics keep their code.** Of 42 methods that use intrinsics, from texts to ciphers, all had shared code on both JDKs, and the sum of their answers was right. Beside an idle agent only the sort stayed cold, as before. Their times were too noisy to show a declined intrinsic: those that allocate were up to ten times slower than before, about in step with their bytes. We took that for the first touch of pages that are no longer huge, and did not prove it.
- **A method that is no longer public** throws as in the interpreter under ZGC, and under Serial with compact headers.

## Where capture makes no claim

This list was made from `Instructions`, `Resolution`, `Bets`, `Naming` and `Skipped`, and then held against [the journal's](../unclaimed-facts.md). HotSpot's files came from a stored copy of openjdk/jdk, which gives each file in some version of its own, not that of 21 or 25. So *read* is weaker than a proof for our JDKs.

| The code leaves out | Verdict | Ground |
| --- | --- | --- |
| An instruction's class that the pool and the loader lack, or the record | Holds | Read `get_klass_by_index_impl`: a class known only by a constraint does not link, and each class comes from `get_klass`. |
| A descriptor's class that is unbound and has no namesake | Holds | Read `get_klass_by_name_impl`, and `ciField`, which asks the user's loader or the declarer's. |
| `Exported`, if the seeder's module does not export | Holds | Read `check_klass_accessibility`. A class in the pool gets no such check, and `mayComeFromAnArchive` covers that. |
| `Nestmates`, with no common host | Holds | Read the checks of access in `ciField` and `lookup_method`. |
| A constant or a call site that is not linked | Holds | Read `get_constant_by_index_impl` and `get_method_by_index_impl`. |
| `Initialized`, for a class that C2 saw as not initialized | Holds for calls | Read `get_method_by_index_impl`, `can_not_compile_call_site` and `ciField::constant_value`. The barriers were not read. |
| An array's members | Holds | Read `get_instance_klass_for_declared_method_holder`. |
| A zero in a stable field | Holds | Read `ciField::constant_value`. |
| A callee's bytecode, if not inlined | Holds | Read `BCEscapeAnalyzer`'s constructor and `should_delay_boxing_inlining`. The journal had only recalled this. |
| Replacements other than intrinsics | Holds | Read `call_generator`. `mayBeJoined` covers all that `should_delay_string_inlining` lists. |
| Sole implementors and methods | Holds | Read `call_generator`, which asserts both. |
| Whether a finalizer is empty | Claimed after all | The shape has the byte of flags that holds it, on both JDKs. |
| **A skipped method's call of a handle or an interface** | **Wrong** | Run. The journal had it as not proven. |
| A skipped method's virtual call of a method that is not abstract, but overridden | Not in the journal | `addCallees` follows only the resolved method. We know no intrinsic that has such a call. |
| A skipped method's static fields, and the initializers behind its `new` | Only the initializers are in the journal | Not run. |
| `Initialized`, for a constant class of `allocateInstance` that is not named | Not in the journal | Not checked. |
| Unparsed instructions, hidden classes, well-known classes, names in `java/`, places in tables, calls before a throw, the interpreter's own methods | No hole found | Reasoned from memory of HotSpot, and not read. |

`OvertakenCompiles` was read against `register_method` and `validate_compile_task_dependencies`. The check runs under the compile lock, and its kind of failure does not count against the method. No race was run.

## Not checked

- `Constants`, `Statics`, `Privacy` and `Relocator`, so the journal's table of values but for one row.
- Archives, AOT caches, plugins' loaders and `Constraints` on a running JVM. The last was only read.
- `KeptExceptions` with over 4,096 faults, and with places that an unloaded class has left in its set. Neither is ever taken out.
- Faults that come while plain `java` runs C1's code. It does not count those, and an instance does, so a later exception may be stripped only in the instance.
- `remainderUnsigned` and the divisions of `Long`, which have the same intrinsic as the slow case.
- How many intrinsics a seeder declines beside a real agent. No statistic shows it.
- What `KeptObjects` costs.
