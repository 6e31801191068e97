# A second reading of changed tests and last fixes

By a model that wrote none of them. It covers changes between f57a4e7b and bb0f111d that had had no second reader.

## Tests

| Test | Verdict |
| --- | --- |
| `InheritanceIT`, c80e068f | **Weaker.** After false profiles it waited only for `Bulk.ping`, which the seeder publishes before it inherits. So it could pass with no code from a false profile. It now waits for `Till.discount`, which gets an entry only by inheritance and has no receiver that a lie could change. It passed ten times of ten on two busy cores. `Till.total` is still only compared, as its code is not sure to go in. |
| `known-agent-starts-without-code`, 2402eafd | Stricter. Its count of calls moved from the agent's argument to a property, every earlier look-alike is kept, and two are new. |
| `stale-reference-fails-late`, e7bbdd39 | It gained five shapes, but hid the cause of every `BootstrapMethodError`. a356c69e compares that again, so it is now stricter. |
| `SlowNodesTest`, f680031e | As strict. The same links in the same order come from another factory. |
| `helm-chart-rolls-out`, 09cc708d | As strict. It no longer expects a refusal that the product has dropped, and tries the resize in its place. But it only counts the members, and grows with old processes that kept their disks and lists. No pod starts anew during a resize, and nothing is fetched after one. |
| `carried-aot-cache-leaks-or-misfits`, c63bf7d2 | Stricter: two checks were added at its end. |
| `chosen-seeder-makes-no-aot-cache`, 6a06e19b | New, and sound. It waits for states, and shows that the fetched cache was used. |
| The record's `new_members`, 0218c348 | **Weaker,** and [restored](record-of-0cb3b017.md#the-check-with-all-25-faults). |

All but the first and the last were only read.

## Code

**`LambdaWriter.checkFit` gave wrong answers.** Of 14 stale shapes, four differed from `java`, which throws `BootstrapMethodError` where the site is made. They had three causes:

- Any package whose name starts with "java", such as `javafx.x`, passed for the library's, and was not checked.
- A lambda's parameter was not held against its interface's bound, as in `Fitter<Wheel>` for `Fitter<T extends Part>`.
- Nor was its result.

a356c69e mends all three, and the 14 shapes then agreed.

**`Retransformers` held.** The classes of OpenTelemetry's agent 2.34.0 name three settings that bring extensions, and it knows them all. A program that loads every class of `java.base` ran beside that agent
under plain `java`, as an instance, with `--seed`, and with `--auto-seed --metrics --stats`. Each time the same 119 classes were transformed, and 219 tasks, futures and connections had the same interfaces and numbers of members.
The cache was down in those runs, so no code went in. Any version of that agent passes for the one that was compared.

**`Capturer.forgiveFaults` can give no wrong answer,** by reading. It only decides whether a refused method is compiled again, and at most once for each method of a session. An address that is used again costs one needless compile.

It can cost an entry, which was not reproduced. `forgiven` is never cleared. So a method that inlines one that was ever forgiven uses up its one chance on any refusal for an object, even with no fault in it. If it then goes on faulting before its first entry, it gets no other.
