# Shared code kept the old value of one of the JDK's finals

**Found by** a model reviewer, at e0f0cbc.

**Showed as.** A service wrote a number into the ordinal of `TimeUnit.DAYS` through `Unsafe`, and a warm instance kept the old one. So it did for a static of `String`'s, the text of a literal and a cached box.

**Cause.** C2 folds the JDK's statics and the finals of its objects. Plain `java` does so too, but only in hot code. No hook can see the write: it is one store instruction of compiled code,
and an object's first field is always at 12, so the service need not ask the VM for anything.

**Fix.** Shared code loads these values. A hook on the seeder's compilers (`Folding`) takes each static of the JDK's for one that can change, but for handles, offsets and the JDK's internal packages. No path then leads to
its other objects. The fields of `String` and `Enum`, which literals and a service's enums lead to, are hidden by name, and `EliminateAutoBox` is off. `String`'s statics are no longer exempt from anything.

**Cost.** A load where there was a constant, and boxes that C2 no longer removes. [Payments](../stricter-secrets.md#the-jdks-finals) gets as many entries as before, and runs 3 to 4% slower.
`int.class` is such a static, and C2's intrinsics for sorting need it as a constant. In one run each, 100,000 `int`s took 1.8 ms under plain `java`, 8.7 in its seeder and 9.7 in a warm instance.
With the Vector API's module, where [it is folded](vector-mask-crashes-the-seeder.md), the seeder took 2.0.

**What failed.** At first a static was hidden when a record showed it folded, and its method was compiled again. The first code could trap meanwhile, and the second was then refused for
[an unchecked copy](copy-fault-lacks-its-frames.md), as `OrdinaryJavaIT` showed.

**Since then.** Statics [are folded again](../folding-statics.md), under tripwires.

**Left.** What is still folded [keeps its value](final-of-a-public-object-is-trusted.md), and [is published](secret-in-a-jdk-internal-is-published.md).

**Tests.** `faults/claims/final-of-a-jdk-object-is-trusted` and `faults/claims/literals-and-boxes-keep-their-old-values`.
