# Review: heirs by default, and callees first

A model that did not write them read c3ba307e, cb8e8599 and 7bcd9e5f. They change no fault case. It found no wrong answer.

| Finding | Kind |
| --- | --- |
| An heir adds the inherited counts of traps to its own. C2 sums those over all that it inlines, and from 100 on leaves out no path. So a chain of heirs may get slower in its largest methods. | Speed, suspected |
| While C2 is reserved for the ascent, a loop in a method that was called once stays in C1's profiling code. | A seeder's speed, by reading |
| The profiles now include methods with 200 calls whose code was refused. `Testator` says that all have entries. | Wording |

It also ran two releases of the kernels, with and without names, and stopped one seeder by a signal. All 2.2 million answers were plain `java`'s. But no seeder inherited anything, and the named ones reported no wait, so that program is
probably too small. **These runs therefore tested neither an heir nor the ascent.**
