# Review: compiled stores, traps that stay, and small hand-overs

A model that did not write them read f2810235, 3fdab9f8 and most of f451bf1c, and ran two programs of its own against them. These commits add three fault cases and weaken none.

| Finding | Kind |
| --- | --- |
| `Unsafe.putFloat` into a folded static, at a guessed offset, left the old value in shared code. `UnsafeNatives` watched no store of a fraction, though such a store can hit a field of any type. | A wrong answer, shown |
| `Descents` takes a thread for deep at a sixteenth of its stack. With `-Xss256k` that is 32 KB, which an ordinary request may use. Its thread would then wait for C2, which would compile from a thousand calls. | Speed, suspected |

Eleven other stores gave plain `java`'s answer after 4,000 and after 200,000 calls, also when half of those had hit a class: stores of an `int`, an atomic add, an exchange, an unaligned store, calls by reflection, a handle or a method reference, a class seen as an interface, and a loop.

`Handicaps` now asks a service's class for its name, which interns that. The one test of it showed no difference, since plain `java` had interned the name too.
