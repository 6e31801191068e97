# Review of the seeder that profiles first

A model that did not write it read `seeder/{Profiling,Settling,Schedule,Sweep,Thresholds,Census,Pace}` and `record/{Receivers,Descriptors}`, and tried them as a user. These commits changed no fault case.

| Try | Result |
| --- | --- |
| `--seed` or `--auto-seed` with the service's own `-XX:AOTCache` | **Wrong.** The cache was made with two receivers to a call and the launcher asks for eight. The JVM printed four errors on standard output and ran without any archive. With `-XX:AOTMode=on` it did not start. |
| The same with `-XX:SharedArchiveFile` and `-Xshare:on` | Right |
| A recursion of 19,000 levels, before and after a wait begins | Right with doubled stacks, in three shapes of up to 28,000 levels. **Overflows** with usual stacks, as C1's frames take the place of C2's. |
| The metaspace with eight receivers to a call, which all instances get under `--auto-seed` | Plain payments used 27.3 MB in place of 24.8. Only a seeder raises its limit for that. |
| Ten receivers with one at 98%, and even traffic in the instance; with `TypeProfileWidth` 0, 1 and 3, `TypeProfileLevel=222`, `-UseBimorphicInlining` and `-TieredCompilation` | Right answers in shared code |

Not tried: unloading classes during a census, and a wait that uses up its limit.
