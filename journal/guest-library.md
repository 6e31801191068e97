# The guest library

Guests need about 130 JDK classes that behave exactly like the stock ones, and a start must not pay for them.
Timings are from one pinned core of a shared AMD EPYC with JDK 17, under a load average of 30 to 50. Runs of the same
code differed by up to 2x, so they settle only the large gaps.

## Shipping the class files

The library's Java side is compiled with `--patch-module java.base`: 132 classes, 63 KB. Time to fetch ten of them in
a new JVM, median of seven:

| Form | No class-data archive | With one |
| --- | --- | --- |
| Resources in the jar, stored | 8.1 ms | 10.1 ms |
| String constants in one generated class | 2.0 ms | 0.6 ms |

Resources go through the JDK's URL machinery. Constants also land in the engine's digest with no further work. They
cost a two-second build step, which runs only when the library changed.

`System.out`, `Boolean.TRUE` and `Integer.TYPE` are set by the host at load. With a static initializer, code that boxes
an `int` would carry a claim that `Integer` is initialized.

## Reaching the host

There are over 650 members on values. Writing them all out would be some thousand lines, and method handles would spin
classes at every start. So the frequent ones are cases of switches on an interned name, and the rest use reflection.
In an optimized guest loop whose empty body takes 5 ns, a direct `Math.max` makes it 17 ns and a reflective
`StrictMath.max` 51 ns.

The wrong guess was that reflection is cheap to start. The first call of an intrinsic such as `Math.pow` takes 33 to
42 ms, because the JDK parses its annotations and builds proxies for them. `pow`, `exp`, the logarithms and the three
basic trigonometric functions became direct for that reason.

Classes of their own for `length`, `charAt` and `equals`, to skip the switch, were tried: `charAt` took 43, 50 and 38 ns
before and 36, 40 and 29 ns after, while the unchanged `Math.max` went from 30, 40 and 29 to 18, 36 and 28. That is
within the noise, so they were dropped. They may be worth another look on a quiet machine.

## Sorting objects

A merge sort in guest code would let the optimizer inline the comparator. But a comparator can count or print its calls,
and then only the JDK's own order of comparisons gives the same output. So the host sorts and calls back, at about
1.3 µs an element for 1,000 boxed integers. The guest-side sort was not built. The corpus counts comparisons.

## Call sites

A concatenation is one native routine, with no class. It belongs to `String` and not to the calling class, because an
object can outlive the failed initializer of its class and still concatenate. Lambdas and record methods are written
with ASM so that the optimizer inlines them. The first lambda costs about 8 ms with the class-data archive and 20 ms
without.

## Tests

A list of members written from memory would miss the same ones as the library. `MemberSweep` takes the list from javac
instead. On its first run four members differed, all in which exception wins when two arguments are bad. The corpus
found that `StringBuilder` was not `Comparable`. Flipping bits in each byte of a class file found a constant that names
itself as its owner, which overflowed the host's stack, a line break inside an error, and one endless loop: without a
verifier, damage can yield a different program that is still well formed.

`newInstance` checks access, so it has to know its caller, and a frame does not record its routine. Each calling class
therefore links to a routine whose name holds that class's name, which cached code can find again like any other.

## The library as built

| Class | Members |
| --- | --- |
| `Object` | `equals`, `hashCode`, `toString`, `getClass`, `clone` |
| `Class` | Both `forName` that take a name, `getName`, `getSimpleName`, `getClassLoader`, `isInstance`, `toString`, `desiredAssertionStatus`, and `getDeclaredConstructor().newInstance()` without arguments |
| `String` | Every constructor and method that involves only primitives, `String`, `char[]` and `String[]`. Also `equals`, `valueOf`, `contains`, `replace`, `join` and `subSequence`. That leaves out `format`, `getBytes` and `chars`. |
| `StringBuilder` | The constructors, `append`, `insert`, `length`, `isEmpty`, `charAt`, `setCharAt`, `setLength`, `reverse`, `subSequence`, `compareTo`, `toString` |
| The eight boxes, `Number` | The constants, and every method that involves only primitives, strings and the box itself. Use `valueOf`, not a constructor. |
| `Math`, `StrictMath` | Everything except `random` |
| `System` | `print`, `println`, `flush` and `close` on `out` and `err`; `getProperty`, `getenv(name)`, `arraycopy`, `identityHashCode`, `nanoTime`, `currentTimeMillis`, `exit` |
| `Enum`, `Record` | What their subclasses get by default |
| `Throwable` | `getMessage`, `getLocalizedMessage`, `getCause`, `initCause`, `addSuppressed`, `getSuppressed`, `toString`. There are no stack traces. |
| Exceptions | All of `java.lang`, plus `InvocationTargetException` and `NoSuchElementException`. A guest can catch `PatternSyntaxException`. |
| `Objects` | `equals`, `hashCode`, `hash`, `toString`, `requireNonNull`, `isNull`, `nonNull` |
| `Arrays` | `fill`, `copyOf`, `copyOfRange`, `equals`, `hashCode`, `toString`, `sort`, `binarySearch`, and `setAll` on arrays of objects |
| Interfaces | `AutoCloseable`, `Cloneable`, `Comparable`, `Iterable`, `Iterator`, `Runnable`, `Serializable`, and `CharSequence` without its streams. Of `Comparator` and `java.util.function`, only the abstract methods: no `reversed` or `andThen`. |

An instance fully verifies plugins and their supertypes. In the rest of the build it checks what a stale jar can break: a method that
takes an object for a class which the object's class no longer extends throws `VerifyError` when called, in every tier.
If one of the two classes is a plugin's, the error comes at that instruction, which loads the plugin. The check skips bytecode that no compiler
would write. Such code's behaviour is undefined if it is ill-typed, and a guest is not a sandbox. `check` fully verifies everything.

`StandardLibraryTest` calls each member of the value classes with awkward arguments, and `CorpusTest` runs every
program in `runtime/src/test/resources/corpus/programs`. Both compare with the stock JVM. With `JAVA25_HOME` set, the build
runs them and the fuzzer on that JDK too.
