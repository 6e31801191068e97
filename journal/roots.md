# A build is what its roots hold

**Problem.** The stock JVM's fingerprint imitated Tomcat's, Jetty's and Spring Boot's settings to find their code. Nine open cases gave two builds one
fingerprint, and each earlier fix had brought new ones. A tenth was built on purpose: a class counted by its CRC-32 and size, and all code by 64 bits.

**Decision.** The roots are the JVM's own paths and `--code`. Their code is hashed with SHA-256, each file with its relative path. A seeder looks at the
`CodeSource` of every class that is loaded, and gives up at a file that no root holds. An unknown layout then costs a failed seeding with a line that names the folder.

## What is hashed

CPU time of a start whose `main` only sleeps, with a live node, on one core of a busy shared AMD EPYC. Each figure is the median (range) of eleven alternating runs.
The two commits differ in other ways too.

| On the class path | ad5bf258, by CRC | SHA-256 |
| --- | --- | --- |
| One class | 292 ms (233-316) | 278 ms (212-310) |
| The Spring Boot sample, 55 MB | 290 ms (227-327) | 373 ms (306-392) |
| The same, extracted: 59 jars, 32,000 classes | 468 ms (398-561) | 607 ms (541-765) |

`openssl sha256` takes 54 ms of CPU for the packed jar. Nothing is hashed before a node has answered, so a dead cache costs what it did. Hashing the agent's own jar took 28 to 48 ms of
wall time at first, mostly in the interpreter. Maven does that now.

| Option | Verdict |
| --- | --- |
| Each jar whole | The quickest, but times and resources would count. Two fixed cases forbid that. |
| Each class inflated | The extracted sample has 124 MB of classes. At the 10 ms a megabyte of [the small runtime's reader](fingerprint.md), that is over a second. Not built. |
| Each entry as it is packed | Chosen. Equal packed bytes give equal classes, so nothing merges. Another compressor gives another build, which is only cold. |
| Digests that `prepare` stores | Not built. A start must notice a changed file. Inodes and change times do not survive an image's build. Size, write time and CRC do, and are just what `same-crc-is-one-build` defeats. |

A jar with at most 64 KiB of classes is inflated all the same. That costs about a millisecond, and keeps `zip-resource-makes-another-build`, which compares a stored jar with
a compressed one, as it was written.

Entries' digests are sorted off the heap and hashed again. Their sum would need no memory, but sums of many chosen terms can be made to collide.

## Links and unpacked archives

Links to folders are followed after all real folders, in the order of their paths, and each target once. A second link counts as a name for the first. That closed
three cases in which the order of a listing counted, or links multiplied the work.

One convention is left: a folder beside an archive of its name does not count if it had exactly that archive's code at the start, or none. Without it `--code webapps`
would be another build at each start. Tomcat's marker for a stale folder is no longer read. A stale folder counts, so the manual says to name the WAR.

## Seeing each class

| Option | Verdict |
| --- | --- |
| Only classes that C2 meets, as before | Misses a release that differs in a class that is never hot. |
| A `ClassFileTransformer` | Sees all, but runs on the service's threads and stacks, which invariant "the service cannot tell" forbids. Not built. |
| Reading each loader's own list of classes, four times a second | Built first. A model reviewer's service loaded a plugin, dropped it and called `System.gc()`. `await` passed, and the next release installed 109 entries. |
| A note in native code at each `defineClass` | Chosen. It copies the name and the location to a list, which the reader empties before each entry and before the final note. It is set before `main`. |

If a JDK lacks the function that is hooked, the seeder looks at the classes that are loaded at its start and its end.

**What no check can see.** A loader may read a file by itself, and define the class with no location or with its own. The JVM then gets exactly what it gets for a
proxy or a compiled expression: a name and bytes. A seeder that refused those would refuse every Spring service. Watching reads would not tell either, since generators
read class files too, and the bytes may be inflated or changed on the way. Such a class is never shared, so no entry names it. The case
`class-without-a-location-passes-await` stayed open until [the name became part of the build](names.md).

`--public` used to be the way to declare a plugin. It does not excuse a file now: a Tomcat seeder with `--public 'shop.*'` and no `--code` for its WAR would merge all releases.

## Wrong guesses

- I announced an option for stored digests before I had asked what key could be trusted in a container.
- I took a jar that our reader refuses for one without code. The JDK runs some of those, so such a file now counts whole.
- I left out how a root is used, so a patch of `java.base` equalled a class path. And of two entries with one name, the last wins, so their order counts.
- I took each source that the JVM is given for a URL. A proxy has `__dynamic_proxy__`, so the first hook refused every Spring service. Only a run of the real sample showed it.
- I expected the bytes to be the cost. For extracted jars it is the work for each of 32,000 entries in a cold JVM.
