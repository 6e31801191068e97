# Code across archives, and huge pages

Reviewed by a model that wrote none of it: [shared code beside archives](../across-archives.md), [huge pages](../huge-pages.md), and the tests that they changed.

## Found

**Huge pages killed pods that fit under plain `java`.** A thread touches only the start of its buffer in the heap, and a large array only a part of its last region. With huge pages, the rest becomes resident too. Each row ran with G1 in a real control group, whose parent had a limit of 1 GiB. The first three also passed with `-XX:-UseTransparentHugePages`. The figures are anonymous MB.

| Service | Plain `java` | The first rule | Now |
| --- | --- | --- | --- |
| `-Xmx600m`, 580 MB of direct buffers, 560 arrays of 540 KB | 924 | Killed | 928, small pages |
| The same with 650 MB and 400 arrays | 900 | Killed, twice | 905, small pages |
| Five JVMs with `-Xms512m -Xmx512m` and 1,000 threads, 0.7 s apart | 73 to 83 each | 206 to 247 each, and one killed | 78 to 89 each, small pages |
| Eight such JVMs with 256 MB, at once | 82 to 93 each | | **Three killed** |

The limit must now also hold what the JVM allows its direct buffers, beside what the group holds already. That costs the flag to a heap of over 300 MB in 1 GiB, and to any of half its limit or more, unless `-XX:MaxDirectMemorySize` is given. `deploy/service.Dockerfile` is among those. The last row stays [open](../../README.md#losses-and-crashes), and so does memory of native libraries: no rule at the launch can know either. Only collapsing what is resident anyway would close the whole kind.

**The manual promised too much,** in two cases that only leave code unused. With compact object headers, `-Xshare:off` is still another build, as the JVM shifts classes by 9 bits in place of 10. And a seeder's dynamic archive has its forms in the `Holder` classes, so an instance without that archive ran shared code in 6 of the test program's methods that were watched, against 17 with it. The manual now says both.

**No test had the hook on training runs.** `faults/seeding/seeder-follows-the-training-run` now fails if a seeder leaves it off. The brake's use of it still has none.

## Checked, with no fault

- **Forms, by reading.** A form's method is still claimed by name, descriptor and bytecode, with what each operand means. A constant in a form's field has claims of its own. The four `Holder` classes are the only ones that the rule matches in JDK 25. The indexes of `Object`'s virtual methods, which could differ without an archive, are part of the fingerprint.
- **Forms, by running.** One program had lambdas, concatenations, records, pattern switches, reflection, VarHandles, combined handles, and pairs of handles that differ only in a constant. Once its code was in, soft references were cleared, and inputs came that threw, trapped and collected inside the inlined forms. Then a plugin that had used such things had to unload. All 44 pairs of seeder and instance answered as plain `java` did: no archive, the default one, a dynamic one and an AOT cache; four collectors; JDK 25 and 21. Shared code ran in all but the three that mixed `-Xshare:off` with compact headers.
- **`lab fuzz --java`,** patched to give one side an option: 12 programs with a seeder under `-Xshare:off`, and 20 with instances under an AOT cache of the JDK's classes. A first run of 60 did not end in its ten minutes on a crowded machine.
- **The Dockerfile's steps,** by hand on shop: the jar is extracted, the cache is made, and `doctor` starts with it. As the manual warns, it does not fit a heap of 70% of a large machine with no limit.
- **The flag** yields to an `@file`, a flags file and a file of VM options. Nothing more is printed. With G1 and the serial collector, the sizes of the heap, its pools and its regions stay the same. Those of the code cache's pools are rounded to 2 MB.

**Changed tests.** `tuning-flags-make-another-build` and `OtherMachineIT` dropped only what `no-archive-makes-another-build` and `EncodingsIT` now assert the other way round. The case of huge pages brings its own host as files. It now has `-Xmx256m` where it had 512, since the rule is stricter, and five more rows.

**Not checked.** The recipe for Quarkus, a real `docker build`, real groups of the second version, a really fragmented host, and any timing.
