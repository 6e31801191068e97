# Folding statics again

**Problem.** After [the JDK's finals](bugs/final-of-a-jdk-object-is-trusted.md) and [all statics outside it](stricter-secrets.md) had become loads, some code ran far below plain `java`: `Arrays.sort` at 20%, a
`StringBuilder` chain at 46%, a queue on field updaters at 69%. Every method that used a library's handle was refused, and an instance's C2 then compiled it with hardly any inlining.

## What is folded, and why that shows nothing

A value is folded if it agrees with something that is public anyway. `secrets/Initializer` follows each static back to the one instruction that makes it, and `capture/Statics` holds the value against that.
The analysis proves nothing, so a service that overwrites the static, or a mistake in the analysis, costs a load and never a secret.

| Option | Result |
| --- | --- |
| The last class and text before the store, as for the JDK's offsets | Dropped. A library's `Integer.getInteger(...)` of 16 passes for an array's base if `Object[].class` was loaded earlier, and `flag ? "a" : "b"` passes as named. |
| **The sole source of each operand, by ASM's analyzer** | Chosen. The analyzer loads `AbstractList$Itr` for a handler, which our threads may not, so jumps stand in for handlers. |
| Fold a private boolean if code only branches on it, since the branch shows it anyway | Not built. It would turn an open leak into a claim, and keep the code from instances with the other value. Netty's buffers pay for that. |
| Refuse all code that a private object's handle is reached from | Kept only for the static's own handle, and for a `VarHandle` or updater inside it. Jdbi keeps a method handle in a supplier, which cost payments seven hot methods. |
| Refuse code with private `Unsafe` offsets | Not needed. The offsets that JCTools names are folded now, and a refusal costs more than a load. |

A model reviewer found that my first reader took the literals of all operands, through any call. So `newUpdater(A.class, pick("first", "second"))` showed which was picked. Now a name, a class or a byte
order counts only if it is the literal itself, and a second text makes all unknown. That was [not enough](fixed-handles.md).

A getter that was compiled first used to hide a private handle, so that its users were shared with a handle that is no constant. Now such a static is never hidden, and the getter is refused too.

Netty 4.2's allocator was refused for another reason. The VM adds a field and empty methods to each class of JFR's events, and the field's type is seldom loaded, so the class counted as generated.

## Noticing a write

| Option | Result |
| --- | --- |
| One mark for a class | `sun.misc.Unsafe` asks for one of its own statics, so none of its others was folded. Now a field of the boot loader's has its own mark. |
| Lay the tripwires before `main` | Built. It took about 12 ms on a busy machine and 30 classes, also when no cache answers, which `PlainStartIT` forbids. |
| Go by traces of reflection for what came before | Kept only for a JVM without `heap.so`. Libraries list `String`'s fields, and a question by name leaves no trace. |
| **`heap.so` notes the early questions** | Chosen. It replaces three rows in the JDK's tables of natives, uses only JNI, and also sees the agents that come before ours. |

A library that reads `String.COMPACT_STRINGS` through `Unsafe` still ends the trust in it. A seeder then compiles all its code again, so its instances find code that loads the flag.
An instance that asks while its seeder never did loses the code that folds it.

## Strings, boxes and enums

We looked for a tripwire on the means of overwriting these, and found none that is whole.

| Option | Why not |
| --- | --- |
| Watch who asks for the field | An object's first field is always at 12, and `final-of-a-jdk-object-is-trusted` never asks. |
| Trip when `sun.misc.Unsafe` is first used | Netty, JCTools and most serializers use it, so it would trip in most services. |
| Keep the compilers from making one instruction of a store whose object may be a string | Serializers that store into any `Object` would make a native call for each field. |
| Weave a check into `sun.misc.Unsafe` | The service could tell, it costs the start a rewritten class, and `String.value()` hands out the bytes under `--add-opens` anyway. |

So their contents are still loaded, and `record/Joining` wins back most of the speed without them:

- C2 joins a builder's chain as a whole again, but is told that its literals are no constants. A chain that could be empty stays as it is written, [since its result is then the literal](bugs/empty-builder-gives-another-string.md).
- For a concatenation's own pieces, C2 folds which array holds the bytes, and so their length, but not the bytes. The JDK shares that array with a result, and never hands out the string.

Boxed arithmetic and `%` by a configured static have no sound form in shared code. A hole that each instance fills with its own value would save the load and keep the division. We did not leave
such methods out of the pack either: an instance hands over the few that take much of its time, and the rest gain from the warm start.

## Handing over what stays slow

Such code is as slow in the seeder, so the heat map cannot give it away.

| Code is handed over | Result |
| --- | --- |
| From a fifth of the time | Among 25 kernels in one JVM none has that much. |
| From 5% of it | The kernels were mended, but for a map of boxes, and the remainder in 5 of 15 runs. Payments lost three points, since its seeder compiles better than an instance. |
| **From 2%, if its bytecode is dense in handicaps** | Chosen. `handover/Handicaps` weighs boxing, private numbers, reflection and proxies against the size of all that the code has inlined. |

The weights are guesses that fit the kernels. Reflection and proxies were added after two new kernels had run at 26 and 23%, so those are no longer untuned.

## Numbers

Percent of plain `java`, from one pair each that shared a core of a busy machine, with the serial collector. Two seeders of one build differ by up to 20 points. No method was handed over.

| Kernel | Before | Statics | Statics and joining |
| --- | --- | --- | --- |
| `Arrays.sort(int[])` | 20 | 103, 99 | |
| A queue on field updaters | 69 | 101 | |
| A JCTools queue | 61 | 90, 93 | |
| Streams | 85 | 97, 74 | 93 |
| A switch on strings | 91 | 103 | |
| A `StringBuilder` chain | 46 | 46 | 87 |
| String `+` | 57 | 61 | 86 |
| Netty's pooled buffer | 57 | 44, 51 | |
| Boxed arithmetic | 37 | 33 | |
| `%` by a configured static | 49 | 52 | |

On an idle machine of 32 cores, `fleetwarm lab kernels java --seeders 5 --warm-up-seconds 30` ran three times with 521975d5 and 62e38b12 side by side. The later commit has other changes too, and handed code over from 5% of the time.

| Mean of 15 seeders | 521975d5 | 62e38b12 | The worst seeder then |
| --- | --- | --- | --- |
| `Arrays.sort(int[])` | 22 | 100 | 99 |
| A queue on field updaters | 63 | 99 | 87 |
| A JCTools queue | 57 | 83 | 76 |
| A `StringBuilder` chain | 45 | 88 | 78 |
| String `+` | 51 | 90 | 87 |
| A static table | 87 | 100 | 99 |
| Streams | 81 | 95 | 88 |
| Boxed arithmetic | 36 | 100 | 100 |
| Netty's pooled buffer | 32 | 116 | 68 |
| `%` by a configured static | 54 | 90 | 53 |
| A switch on enums | 97 | **90** | 81 |
| A map of boxes | 70 | **74** | 64 |
| Characters appended one by one | 69 | **76** | 38 |

The last runs at 38 or at 94%, by its seeder, and did so before. Neither that nor the loss of the switch is explained.

The seeder of the kernels refused 37 compiles as `private` before, and none after. That of the WebFlux sample refused no method for a handle of Netty's or Reactor's.

**Wrong guesses.** I listed the size of the cache of boxes as clean, but an instance may be started with a larger one, as `SafeguardsIT` showed. And I expected `String.COMPACT_STRINGS` and `byte.class` to mend `+`. They gained four points.
Profiles of arguments' types (`TypeProfileLevel=222`) keep C2 from joining any chain, also under plain `java`.

## What is left

A service that guesses a static's offset asks nobody. The interpreter's stores through `Unsafe` are therefore watched too, but a store in compiled code is one instruction
(`faults/claims/compiled-store-at-a-guessed-offset`). That held for the JDK's handles and for enums before, and now holds for every folded static. Hot code under plain `java` keeps the old value as well. It has [since been closed](compiled-stores.md).

Our threads make some of the JDK's methods hot, such as `Integer.valueOf`. C1 then folds their statics sooner than under plain `java`, and no tripwire discards its code.
