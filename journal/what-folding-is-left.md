# What is left to gain by folding

**Problem.** Shared code folds no private static, and nothing in a string, a box or an enum. Five kernels were below 80% of plain `java`, and we took those rules for a loss of some percent in every service.

## The ceiling

[A patch](patches/lifted-restrictions.patch) for f2f6499c lifts each rule, unsoundly, as `-Dlift=str.enum.box.priv.escape`. The last lets C2 analyze callees that it does not inline. All figures are percent
of plain `java` from a busy machine, in the small shape.

With all five lifted, payments went from 100.1 (seeders: 100, 100) to 101.7 (102, 101), in four pairs each. So no sound cure can be worth much there. Shop and quotes were not measured:
the one run on an idle machine ended without a row, probably since it left a single core to the load.

| Kernel, before any hand-over | As it was | With one rule lifted | Cause |
| --- | --- | --- | --- |
| `BoxSum` | 37, 39 | `box`: 100, 104 | The cached box is loaded. |
| `Optionals` | 73, 84 | `box`: 106, 98 | The same |
| `Modulo` | 54 | All: 100 | The divisor is private. |
| `Plus` | 80 to 86 | `str`: 97 to 100 | The pieces' bytes are loaded. |
| `Jc` | 92 to 94 | `priv`: 101 | A private static, probably the mode of `sun.misc.Unsafe` |
| `BoxMap` | 61 to 92 | `box`: 65, 74; `priv`: 70 to 84 | No rule of folding; see below. |
| `Chars` | About 40 or 97 | `priv`: the same | No rule of folding either |

**`BoxMap`.** In seven of eight seeders C2 did not inline `HashMap.put` or `putVal`, as "already compiled into a big method". All six plain JVMs inlined them.

**`Chars`.** A seeder profiles from the first call, so its loop keeps the rare call that grows the builder, and spills around it. A fast and a slow seeder had inlined just the same. It is plain `java` that varies:
three of six plain JVMs had no such call.

**`Npe` and `Index`** ran at 97% or more in all of about 30 seeders' instances, so the slow mode was not reproduced. The seeder that I looked at had refused their last compiles for a kept exception.

## Cures

| Option | Result |
| --- | --- |
| **Fold the bytes of the pieces that a concatenation lists in an array** | Chosen. The JDK only copies from those. A concatenation of one text and one piece may share the piece's bytes with its result, so those are still loaded. `Plus` ran at 93 to 108 with eight of nine seeders. The ninth gave 40, and one of three without the change gave 58 in that run; neither is explained. |
| A tripwire on boxes and enums | Not built. It would miss [a compiled store at a guessed offset](fixed-handles.md#a-compiled-store-at-a-guessed-offset), and so add a wrong answer. |
| A mark in the entry that leaves a method to the local C2 | Not needed. `handover/Handicaps` finds these methods already. Among ten kernels it brought `BoxSum`, `Modulo` and `Optionals` to 101, 98 and 103 (one seeder). |
