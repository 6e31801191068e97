# Review of the rule for frames, the tripwires and the clean values

A model that wrote none of [these](../stack-depth.md) [changes](../clean-values.md) read them, and tried to break them with the real commands.

## What was tried

| Attempt | Result |
| --- | --- |
| Twelve statics, inherited from a class or an interface and folded through a lambda, were each overwritten under 20 parked platform threads and 20 virtual ones, during constant collections. | Answers were plain `java`'s, with G1 and the parallel collector, on Temurin and on conda-forge's JDK. |
| A seeder ran 31 ordinary forms of code with a secret in its environment: pattern switches, records, concatenations, atomics, buffers, reflection, bound handles, call sites, scoped values and segments. An instance had another secret. | No entry of those methods showed the secret as a decimal number, and answers were plain `java`'s. Three methods had no entry, against four with the last release. |
| A service reached a concatenation's own object by a live stack walk, and wrote a secret into its `length`. | **The secret was published.** That number was trusted because nothing was thought to hand its object out. It is checked now, and the same attempt publishes nothing. |
| A recursion alternated between a method with a large frame and one with 20 parameters. | `-Xint` served 2,500 levels and not 2,800. At 2,200 a warm instance overflowed in 1 of 5 runs, and plain `java` in 2 of 10. So the margin is more than a few percent, but plain `java` has it too. |

Speed was not measured.

## The changed tests

| Test | Verdict |
| --- | --- |
| `unseen-cycle-overflows-a-recursion` | Its depth and workload are the same, and it fails on the last release. But it stopped waiting for the recursive method once any method was refused for its frame, which is now common. It and three siblings now ask about that method. |
| `final-wrapper-stays-cold` | As strict. Its new control passes, and the case is wrong on both builds. |
| `OrdinaryJavaIT`, `literal-outlives-its-plugin` | As strict. Unused locals change no instruction, and every method must still get shared code. |
| `JvmSecretsIT` | Stricter. The form that is now shared must show no secret, and a new form must still be refused. |
| The analyser's unit tests | They tested deleted code. `secret-in-a-handle-or-a-table-is-published` covers what replaces it, and fails on the last release. |
| `tripwire-misses-inlined-code` | One method was renamed after the case failed under load. Read only: it still inlines the failing instruction from another class. The old form is kept as an open case, whose script first shows plain `java` giving the same wrong answer. |
