# Shared code beside archives of classes

**Problem.** The JDK's AOT cache and its dynamic archives save a start its class loading. But an instance that had one refused many entries of a seeder that had none, and the other way round. And with the cache on both sides, the instance still compiled much itself.

The figures are of shop, extracted, on an Intel virtual machine with the serial collector. Its cache was made by a run that exits once it has started. Each count is of one seeder and one instance, whose answers were not checked.

## Refused entries

| Seeder, instance | Refused before | Now | Of those, lost bets |
| --- | --- | --- | --- |
| Neither has an archive | 28 of 12,234 | | |
| Both have the AOT cache | 30 of 10,153 | | |
| None, a dynamic archive | 1,566 of 12,234 | 7 of 8,336 | 0 |
| The AOT cache, none | 465 of 10,153 | 13 of 9,071 | 0 |
| None, the AOT cache | 1,780 of 12,234 | 853 of 8,336 | 844 |
| Either, `-Xshare:off` | All | [Few](bugs/no-archive-makes-another-build.md): 4 of 5,657 for a Quarkus service | 0 |

**Forms.** Each lambda, concatenation and reflective call runs through small methods that the JDK generates, called forms. A form lies in a hidden class, or in one of four `Holder` classes, which an archive generates anew. So shapes differed, and so did the numbers in the holders' constant pools. Now all such classes have one shape, and those numbers do not count, as was so for hidden classes already. A trap could name such a number only for a class that is not loaded, and the JDK loads a form's classes before it makes the form. Each inlined form's bytecode is still claimed.

- A first try took only classes without fields, and missed all hidden ones. Each has a field that keeps its form alive.
- Code keeps a hidden class loaded by holding it. Two of those may be one `Holder` here, which an install took for two constants that are one object.
- Code from a seeder with an AOT cache holds no such class, as archived ones never unload. So whoever checks the shape keeps the class for good. The same goes for the classes of concatenations. They are few and small, and name only the JDK's classes.

An entry that names a form in a seeder's `Holder` is still refused where the instance's lacks it.

**Lost bets stay.** An AOT cache loads all its classes at the start, also those that the service itself never loads. One unused logger broke 218 bets, and one unused map 140. Those bets are false there, and only a seeder with that cache can know it. Making the cache part of the fingerprint would give each kind its seeders, but would leave an instance wholly cold beside a `--seed` without it.

## The training run

The cache also says what its training run compiled, and the JVM compiles that at once, whatever its thresholds are. So it passed an instance's brake. It also gives those methods code that does not profile, which a seeder needs.

CPU seconds of C1 and C2 on one core, until 12,000 answers:

| | As the JVM does it | With `-XX:-AOTReplayTraining` |
| --- | --- | --- |
| Before, six runs each | 2.3 to 2.6 | 1.5 to 1.9 |
| With the hook, four runs each, and another seeder | 1.5 to 1.8 | 1.1 to 1.4 |

That flag would slow a start that gets no code, and controls. Clearing it at run time looked simplest, but C2 asks it before it trusts a class in one of the run's profiles. So a hook has the JVM's policy find no training for any method, while the brake is on, and in a seeder. That closes half of the gap of 0.85 s. What it gains in a seeder was not measured apart.

`lab compare` ran payments, small, with the AOT cache, one seeder and three starts a row, and checked the answers. The second row also has the other changes of this release so far, receivers by context included. A seeder that ignores the run must profile for itself, and takes longer.

| | Steady speed, % | Lost s, by its own speed | First answer, s | Seeding on one core, s |
| --- | --- | --- | --- | --- |
| Before | 96 to 100 | 3.2 to 3.9 | 2.66 | 114 |
| Now | 98 to 106 | 2.9 to 3.0 | 2.21 | 198, against 137 without the cache |

## Two flags for a boot

| Flag | Gain without an archive, five runs each | |
| --- | --- | --- |
| `SymbolTableSize=524288` | The main thread took 4.0 to 4.5 s, against 4.2 to 4.6. Plain `java`'s boot took 11.2 s against 11.6, in eight runs each, which spread by 2 s. | Taken at half that size, which costs 2 MB and was not timed apart |
| `MetaspaceSize=256m` | The VM's thread took 0.08 s less | Left out, as it would put off the unloading of classes |

Plain `java` can have the first too. It is experimental, so `heap.so` sets it, unless it has another value than the usual.

**Test.** `faults/fingerprint/archive-keeps-code-with-handles-out`. `faults/seeding/seeder-follows-the-training-run` has the hook. No test fails if the larger table goes, as it only saves time.
