# Outside programs, and a seeder's exit

A model tested the launcher and the agent of 74232d59 for 50 minutes, on programs that the project had mostly not tried. It changed no product code. The machine's load was 130 to 260, so times say nothing.

## Finds

| Find | Shown with |
| --- | --- |
| [An ended seeder keeps its connections](../bugs/ended-seeder-keeps-its-connections.md), and so loses a queue's job | Redis and Jedis |
| [It finishes a native call](../bugs/ended-seeder-finishes-a-native-call.md) | sqlite-jdbc |
| [It runs callbacks](../bugs/ended-seeder-runs-callbacks.md) | JNA |
| [It wakes a native timer](../bugs/ended-seeder-wakes-a-native-timer.md) | A library of the tester's |
| [The keeper stays a zombie](../bugs/keeper-stays-a-zombie.md) | A first process that reaps no orphans |
| [A seeder outgrows late direct buffers](../bugs/seeder-outgrows-late-direct-buffers.md) | WildFly |
| [A library cannot join its thread](../bugs/library-cannot-join-its-thread-after-a-seeders-exit.md), since 437bf7a7 | A library of the tester's |

At 3c5359f5, which has 437bf7a7, the runs with Redis (three seeders), SQLite (two) and JNA (two) gave plain `java`'s results. An ended seeder of 74232d59 also swallowed input from its standard input. At 3c5359f5 it did not, nor from a named pipe, on JDK 25 and 21.

## Runs

Each run had a real control group of version 1, a cache of one node, and G1 unless noted. A digest of its output or answers was compared with plain `java`'s. None differed, but as noted below. Figures are peaks of anonymous memory in MiB.

| Program | JDK | Plain | Seeder | Warm | Notes |
| --- | --- | --- | --- | --- | --- |
| WildFly 37.0.1 | 25 | 424 | 503 | 381; 357 in 472 | Seeds only with `--not-code /content` |
| Payara Micro 6.2025.9 | 21 | 513 | 500 | 472 | With `--code` for its WAR |
| Kafka 4.0.0, with four codecs | 25 | 355 | 451 | 373, 367 | At 3c5359f5, 381 and 326 |
| Spark 4.0.1 | 21 | 826 | 832, 841 | 774 | In 918, where seeders stopped |
| Kotlin's compiler 2.2.20 | 21 | 555 | 566, 570 | | In 617, where seeders stopped |
| Scala's compiler 3.7.3 | 25 | 429 | 407, 429 | | In 477, where seeders stopped |
| JRuby 9.4.12 | 25 | 233 | 358, 329 | 216, 216 in 271 | The seeders ran an earlier script |
| The same | 21 | | 363 | 277 | At 3c5359f5 |
| GraalJS 25.0.0 | 25 | 252 | 303 | 275 | In 281, two did not seed, at 181 and 174 |
| DuckDB, SQLite and zstd-jni | 25 | 264 | 297 | 224 to 291 | At 3c5359f5, 322 and 284 |
| The same | 21 | 285 | 303 | 212 to 261 | |
| Tests of Commons Math | 25 | 660 | 703 | | |
| Tests of Commons Collections and Lang | 21 | 411 | 341 | 393 | |

These gave the same outputs too:

- The last row's tests as a seeder and warm, under 16 sets of options. Those had JVMCI, ZGC, the serial and parallel collectors, compact headers, no tiers, small code caches, wide references, JFR, `-Xcheck:jni`, `-Xrs` and checks of the heap. With a code cache of 16 MB and no flushing, the seeder's JVM printed that it was full. Plain `java` was not run so.
- GraalJS as a seeder and warm, under a stream of 34 kinds of `jcmd`, on 25 with G1 and on 21 with the parallel collector. Also with a code cache of 24 MB.
- GraalJS as a next release's seeder, warm from that, and through a `revoke`, on 25 and 21.
- GraalJS with ZGC, and JRuby with `invokedynamic` on 21, each started together with its seeder.

Runs that say nothing:

- The warm runs of Kotlin, Scala and Commons Math were cold, as the tester had changed their class path.
- JRuby's first script died of a bug in its fibers, under plain `java` too.
- Early runs of WildFly shared a folder by mistake. Two plain ones gave an error, and an instance whose cache was away was killed in 366. That limit came from a plain peak of 329, where later ones were 377 and 424.
- Three seeders of 3c5359f5 had only idle cores, and the tester's time limit ended them. They passed on cores of their own.

## Leads

- WildFly's seeder gives up at `/content/app.war/WEB-INF/classes` although `--code` names the WAR, and then advises `--code` for it.
- A library's own threads still work through a seeder's exit, if no thread of Java's is in a call.
- `Sessions` spares each pipe that an exec would close, so a library's pipes stay open. It silences a library's inner pair of sockets, by which a destructor may want to stop its thread. It also leaves a terminal, and a standard input that is the same socket as the output.
- A warm instance's heap grows while there is room. Late buffers may kill it too, though one run fitted.
- A seeder in a small code cache may leave none for the service's adapters.
- Not tried: Quarkus and Spring Boot, version 2 of control groups, a slow disk under a tight limit, faults of nodes, and 670cdf6f's watch on mappings beyond the runs above.
