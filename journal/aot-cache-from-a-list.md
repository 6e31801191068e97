# An AOT cache from a list of classes

**Problem.** Loading classes is most of a warm start. `prepare --aot` needed a run of its own when the image was built, where there is seldom traffic. It refused every other agent, and nothing
could bring a cache to an instance but the image. Unless a line says otherwise, figures are single runs on a busy 32-core machine with Temurin 25.0.3, and only steer.

## How the cache is made

| Way | Verdict |
| --- | --- |
| The JDK's recording (`-XX:AOTCacheOutput`) in the seeder | It is written when the JVM exits, and a seeder must outlive `await`. It comes out of the service's own process, so nobody can say which values it holds. Not built. |
| The seeder lists its classes (`-XX:DumpLoadedClassList`), and a second JVM dumps them from the jars | Chosen, and `prepare --aot` now does the same. |

We had already turned off all that a recording has beyond parsed classes: profiles, machine code and linking. What is left is a static class-data archive, which `-XX:AOTCache` takes too.
The list is a hint, so a wrong one costs only time, and jars that change during the training no longer matter. No code of the service's runs in the JVM that dumps, so the file holds no private value:
`carried-aot-cache-leaks-or-misfits` looks for canaries from the environment, a property and a class's name.

It is also faster. Without linking, JDK 25's recording keeps no classes of lambdas, and a list does. Shop up to the end of Spring's refresh, with C1 alone, on one core:

| Start | CPU s | Classes from the cache | Classes of lambdas made anew |
| --- | --- | --- | --- |
| Fat jar | 10.7 | 1,438 | 1,550 |
| Fat jar, recorded cache | 9.8 | 11,446 | 1,582 |
| Extracted | 9.4 | 1,434 | 1,532 |
| Extracted, recorded cache | 5.9 | 13,031 | 1,562 |
| Extracted, cache from a list | 5.2 | 14,637 | 20 |

The manual said that the JDK caches nothing from a fat jar. It does, and knows such a class by its length and CRC, but must still read it, so that saves a tenth. We leave those classes out now.
We leave out the service's lambda forms too. They would add methods to the JDK's holder classes, which a seeder without a cache has claims on. This was reasoned, and not tried.

The seeder has no cache and its instances have one. That costs about 30 entries of 6,600 on payments, and of 15,000 on shop, whose claims are then false.

## On top of the JDK's archive

A static archive holds objects, and among them [each literal of its classes](bugs/aot-interns-literals-early.md).

| Way | Verdict |
| --- | --- |
| A static archive without objects | Plain `java` has the literals of the JDK's archive interned, so this would be wrong the other way round. Not built. |
| A dynamic archive, made by a class of ours on the class path | Each start would need that class path. The JVM refused it. |
| The same, with our class in a jar on the module path | The JVM refused it once that jar was gone. |
| The same, with our module in a folder | Chosen. The JVM notes no such module. |

`Preload` loads each listed class, and makes the class of each listed lambda whose interface has no fields. The JVM would also add the maker's lambda forms to the JDK's holder classes. One line that it cannot parse keeps it from that.

Shop up to the end of Spring's refresh, with C1 alone and three runs in turn, took 4.2, 4.7 and 5.8 CPU-seconds with the static archive, and 4.8, 5.5 and 5.4 with this one. The file shrank from 114 to 88 MB, and its maker from 560 to 500 MB. The manual's figures are older than this change.

## Carrying it

The cache is a build of its own, with an entry for each deflated MB and one for the contents. So the nodes needed no change, and keys, sealing, quotas, `retire` and `revoke` apply as they are.
The other choice was to carry only the list, of some 200 KB, and to dump before each start. That takes 17 CPU-seconds for shop, far more than the cache saves.

The build's name is a digest of the JDK, the jars' bytes and times, the layout of objects, and the options. Anybody with a key could try guesses against it, so a property of the JDK's is either
known to be public, or known not to bear on class loading, or else the cache is not carried. The fetching step writes the key itself, from its own jars and options, so a start's checks are those of before.

A fetch starts three JVMs, and took 0.84 to 1.55 s on one core. That is more than the cache saves payments, and a third of what it saves shop. So it pays only for a large service, or in a folder that a host's instances share.

## Beside another agent

The JVM shows an agent each cached class, with the bytes from its jar. We wanted the service's classes from the cache beside OpenTelemetry's agent 2.34.0, and met four things, in this order:

1. The agent adds its jar to the boot path, and the JVM then takes only the JDK's classes from a cache. We set its flag again, and checked for each class that the boot path has none of that name.
2. The boot then failed with a duplicate definition of Netty's `Future`. For a cached class `findLoadedClass` loads it, and the agent asks that while it transforms. So a detour let a class come from the cache only with a permit from its loader.
   The same [hid classes from attached agents](bugs/aot-loads-classes-behind-an-attached-agent.md) in ad5bf258.
3. A comparison of the agent's own log with plain `java`'s showed 27 of 361 transformations missing. It changes lambdas inside the JDK's code that makes them, and cached ones never pass there. So those were left out.
4. Now both runs had the same 361 transformations and as many spans, and the 212 changed classes of the service's had the same checksums. And it was slower.

| Quotes beside the agent, up to the refresh, C1 alone, three runs in turn | CPU s |
| --- | --- |
| Extracted | 9.9, 7.0, 9.5 |
| With the service's classes from the cache | 11.2, 11.9, 11.4 |

Warm starts on a quiet machine lost 17.8 s with that cache and 17.6 without (four each). The JVM's own time did not fall, since it reads each class for the agent anyway, and ByteBuddy's matchers took over twice as long.
Our guess from the profile is that the agent skips most matchers only for a class that comes through `defineClass`. My first measurement had shown a gain of 40%: that run had died of the duplicate definition, and I had not looked.

So beside that agent a cache holds only the JDK's classes. `patches/aot-classes-beside-an-agent.patch` has the rest, for an agent that it would suit.
Other agents stay refused: with a cache a supertype is shown before its subtype, and not within the subtype's loading, and we have compared no other agent's work.

## A chosen seeder

With `--auto-seed` there was no cache at all, so the easy way to seed ruled out the fastest start. A start with `--aot` and no fitting cache now lists its classes, and a chosen seeder dumps them once it has saved the code for its traffic.
The danger was the dump's memory, as a container may end as a whole when one process takes too much. So the launcher reads what the machine and each control group above it have left, and makes no cache if that is too little or unknown.

A fetch for payments took 0.65 to 0.97 CPU-seconds, and in a profile a third of the carrier's time went to its compilers. Without C2 it took 0.60 to 0.89 in five alternating runs. Giving C2 only SHA-256 was no better.
The rest is mostly inflating, the JDK's ciphers and three starts of a JVM. We did not have a start fetch for its successors in the background: the service would see that process, and pay for its memory.
