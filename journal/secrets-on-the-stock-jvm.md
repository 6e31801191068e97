# Telling secrets from constants on the stock JVM

**Problem.** The first seeder judged a static by the one statement that stored it, and ignored branches. A PIN that was parsed digit
by digit passed for a constant. It also published the literals of classes that an expression engine had generated from settings. C2
makes the question harder: it folds through records, lambdas, lists and bound handles, and a static that is hidden from it for no
reason costs speed for good. The JVM cannot be made to track privacy as the [small runtime](secrets.md) does.

## Statics

Only the last option was built. The others were dropped on paper.

| Option | Why not |
| --- | --- |
| Run the initializer again without settings, and compare | It runs the service's code twice. A value that equals its default would pass. |
| Interpret the bytecode concretely, with a bit for privacy | Filling tables takes unbounded time, and the branch not taken still has to be analysed. |
| Interpret frames abstractly, and start over when the heap changes | Loops around calls multiply, and each round repeats all callees. |
| **One graph of values for each call, with control as an input** | Chosen. Each step is taken once, and again only if what it read has grown. |

Three observations keep it small.

- **The initializer is known to have returned.** So a block that cannot reach a return never ran. Argument checks vanish, and so does
  the `catch` that rethrows around `findVarHandle`.
- **No call is followed inside a `try` whose handler goes on.** All that happens there is private, and statics after the join are not.
  So no callee ever needs a model of its exceptions.
- **C2 folds the elements only of the JDK's stable arrays.** So an array in a static may count as writable by anyone, and keep just its
  length. That saves a search for writers in other classes. `$VALUES` and the JDK's stable tables of primitives are the exceptions.

Frameworks fill final fields through reflection. So another initializer may rely on a final field only in an enum, a record, a hidden
class or the JDK. A static final that is only ever null is private, since that is how `System.out` looks.

## Classes

A class is compared with its file, byte for byte in its constant pool and code. That also catches weaving, which a code source alone
would not. A class that differs, or has no file, may use only the names and literals of its own file, its supertypes, the class that it
is named after, and the agents' advice. A short list adds the words of well-known generators. The vocabulary of the whole build was
dropped on paper: all classes of all jars would be inflated, and nearly any short secret would be in it.

A loose class file that is younger than the process counts as generated, since JSP and `javax.tools` write theirs to a folder.

## Measured

Each sample ran the lab's traffic with C1 only, and at raised thresholds. An agent then took each class as the VM rebuilds it, and
asked about every compiled method and every static final that one reads. For payments, C2 compiles fewer than half as many. Lambda forms were left
out. One run each, on Temurin 25.0.3 and a busy 32-core AMD EPYC. The agent was a throwaway.

| | payments | documents | shop | shop with OpenTelemetry 2.20.1 |
| --- | --- | --- | --- | --- |
| Methods, and their classes | 5,044 in 1,240 | 6,076 in 1,533 | 8,446 in 2,198 | 10,990 in 3,039 |
| Methods that may not travel | 0 | 0 | 2 | 3 |
| Private numbers | 14 of 56 | 21 of 64 | 15 of 59 | 22 of 73 |
| Private strings | 2 of 2 | 0 of 3 | 0 of 10 | 4 of 13 |
| Private arrays | 0 of 77 | 0 of 135 | 0 of 81 | 0 of 104 |
| Private booleans, without assertion flags | 13 of 16 | 9 of 11 | 20 of 26 | 31 of 38 |
| Other objects that are private | 37 of 492 | 20 of 486 | 82 of 720 | 125 of 996 |
| CPU of the process from a cold start of this package, s | 0.62 | 0.68 | 0.98 | 1.59 |
| Class files asked for, whose rebuilding is not in that time | 2,511 | 2,959 | 4,660 | 6,936 |
| Heap while asking, and after `rest`, MB | 1.6, 0.2 | 1.1, 0.2 | 1.9, 0.5 | 2.7, 1.0 |

Of the 46 distinct private numbers and strings, 22 come from system properties or the environment, 5 from the number of processors, 7
from other native calls and 12 from what the analysis cannot follow: a table's element, an ordinary object's field, a list, a variable
static or a null. Most private objects are loggers and Tomcat's message bundles. What all this costs in steady speed was not measured.

The first version refused 188 methods beside OpenTelemetry. Its field names spell class names with `$`, and it weaves in one message
that no advice holds. A larger cache of class files (600 KB a generation, not 350) saved 4 to 13% of the requests for class files, and
took up to 1 MB more.

## Checks

- About 190 statics whose level is in their name, and the cases of `ProvenanceTest`.
- 6,000 random initializers, each run with six secrets: 6,676 of 34,998 statics differed, and none of those was among the 16,517 that were
  called public. The test runs 300, or `-Dsecrets.seeds`.
- The four services again, with another locale, charset, time zone, heap, number of processors and settings, and no class-data archive.
  Of 26,531 static finals in initialized classes, 37 differed in value, length or class. None was among the 24,637 public ones.
- 22 rules were removed, one at a time, and a test failed for 21. The other lets a thrown object escape, which its constructor does anyway.

**Wrong guess.** I took the fuzzer and the first hundred leaks to cover the rules for aliases. Ten of those removals failed nothing
until each had a case of its own.

## What remains

The package's `package-info.java` lists what is not covered. These are private or stay behind though they need not:

- Hibernate's proxies, whose fields have a random part in their names.
- What a live `try` computes, such as Lucene's `VH_NATIVE_INT` and Spring's flags for the presence of a class.
- The default of a setting that nobody gave: the class file does not say whether it was.
- Classes of a WAR that is not unpacked, of an image with shared strings, and of a plugin whose loader gives no code source.
