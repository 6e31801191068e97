# Fuzzing and soaking the stock JVM's runtime

## The problem

A mistake in shared machine code is a crash or a silent wrong answer. The sample services agree with plain `java`, but
they take few surprises. The generated programs take many, yet they do not fit this runtime as they are: they are over in
milliseconds, before a seeder's C2 has seen them or an instance has its pack. A check that passes because no cached code
ran is worth nothing, so the harness also has to show that it did.

## Choices

**Many programs in one JVM.** A batch moves each program into a package of its own, and runs a request of each in turn.
The JDK's own hot methods are a fixed cost of each batch. We kept them, since they are tested along the way. The batch's
number picks G1, the serial or the parallel collector, compact headers or not, `--public` or not, and the loader.

**C2 after fifty calls.** A seeder publishes only what C2 compiles, so the programs' thresholds are scaled by 0.05, and the
host waits between steps until the compile queues are empty. We first made the compiles block, with
`CompileCommand=BackgroundCompilation`. A seeder then stalls whenever its reader asks for a compile: it waits for C2, which waits for it.

**Pauses, not a switch in the product.** An instance's host waits until one marker method has cached code, makes each call
24 times, and between steps lets the gate's thread go idle. The seeder's history is cut short at random, so that its twin
goes on into events that the code has never seen.

**Threads, in two ways.** The generator's programs share their statics freely, so they cannot race and stay deterministic.
Half of their requests therefore run on a virtual thread, one at a time, with yields forced under their frames. Each seed
also gets a *crowd*, whose two to four workers do race: into slow and failing initializers, into an instance that has escaped from
one, against the load of an overriding class and a call site's new target, and for monitors. Each worker's result is the same in every schedule. Our
first crowds merged into one map by both sum and maximum, which do not commute; that was the only false report.

**HotSpot's testing hooks for deoptimization.** The product build has no flag that deoptimizes at random, but
`-XX:+WhiteBoxAPI` can send all compiled frames back to the interpreter and leave the code installed. The host does that
from calls added to a third of the methods, and from a second thread, which catches loops and returns. Now and then it
collects instead, with the heap verified before and after. Where HotSpot's compilers run too, it sometimes takes the code out.

**Counting frames, not installs.** Two of the three instances keep C1 and C2 off the programs, so a frame that has just been
deoptimized there can only have been cached code. They do it with thresholds that are out of reach, since an excluded
method gets no cached code either. As a control, plain `java` with those flags had 0 compiled frames among 12,718.

**The oracle interprets the programs.** It began as plain `java` with its compilers. That was wrong, as the next table shows.

## Plain java differs from itself

Each was reproduced again in a few lines on Temurin 25.0.3, without the agent, by a model that had not written the exception.

| Difference | Seen | What the harness does |
| --- | --- | --- |
| A call goes through on a receiver that has lost the interface | The interpreter throws. C1's code returns if it knows the receiver's class, and C2's if the class is in the call's profile. | Skips that request, for the one receiver that the generator makes so, where the JVM's own compilers run |
| A bad call of an interface has a message, or has none | `IllegalAccessError` has none in the interpreter, and one in both compilers' code. We did not reproduce it for `IncompatibleClassChangeError`. | Compares the class and the frames |
| A failed cast to `int[]` does not name the array's module | In C1's code, if the interpreter never ran the cast | Cuts the message there |
| Which of two faults in a plugin the verifier reports | Under `-Xint`, it follows the order in which an earlier class brought the methods' names | Compares only that it fails |
| Which of two final methods a plugin is said to override | The same | The same |

All five are justified, but the first was described wrongly: we had believed that C2 makes the check. Seed 114 showed that it does not, so
cached code had this fault of HotSpot's too, [until a hook kept C2 from it](bugs/call-through-a-lost-interface.md). The exception was also wider than its cause, since it ended the comparison of the whole program.

Our next guess was that C2 only follows C1 here, so cached code was excused only where the seeder's own answers showed the fault. Seeds 4815, 11740 and
200705 broke that rule, all in `((Wide) new Impl()).m(x)`. C1's code puts the receiver into the profile before its call throws, and C2 inlines by the
profile. In a ten-line program under plain `java`, that call throws until C2 compiles it, at the 5,376th round, and then returns.

The skip stays in `MIXED`, where the JVM's own C1 and C2 compile the programs too and make that call as they do under plain `java`. An answer does not tell whose code gave it.
`CONSUMER` plays the same requests on the same entries with cached code alone, and nothing is skipped there.

## What it found

No crash, and no wrong answer that plain `java` does not give too.

| Fault | Found by | Fix |
| --- | --- | --- |
| Beside the OpenTelemetry agent, nothing was shared | The first soak | Any JVMTI capability sets `can_walk_any_space`, for which C2 only marks safepoints. A seeder now always sets it. |
| Code that inlined a virtual thread's yield, park or start was refused: 9% of a batch's compiles | The crowds | Four of the VM's entries had no names. `FuzzIT` requires that no address lacks one. |
| A seeder stalls if compiles block | The fuzzer's first port | Under `-Xbatch` it now refuses to seed. **Open** for `CompileCommand=BackgroundCompilation`, where it loses time. |

With Graal as the compiler, up to `ea861ec`, the same work found three wrong answers, and all were Graal's own: another thread's `ScopedValue` after a yield, a
missing check of a receiver's interface, and a frame missing from `Math.multiplyExact`'s trace.

**Can it fail?** On 30 seeds, with `ConstantValue` patched to hold always, two crowds gave wrong answers. With `Initialized` patched so, all three instances crashed.

## The runs

All on Temurin 25.0.3, on virtual machines of 8 cores.

### The fuzzer

On `4badc74`, `fleetwarm lab fuzz --java --first N --programs 50 --batch 50` for each N from 0 to 19,950. A seed costs about 8 s of a core.

| In 20,000 seeds, of three programs each | Count |
| --- | --- |
| Crashes and hangs; reports | 0; 2 |
| Lines compared; requests skipped for the lost interface | 347,235,673; 3,896 |
| Entries saved; installed; lost again | 2,270,856; 6,694,928; 2,548,576 |
| Seen in cached code in the twin: services, upgrades, crowds | 19,643, 18,551, 19,990 |
| The same in the consumer, whose history and settings differ | 19,328, 15,170, 19,988 |
| In those two: forced deoptimizations; forced yields; verified collections | 8,042,202; 2,290,445; 67,461 |
| Their frames met; those of cached code; those of it in virtual threads | 26,982,397; 18,204,551; 2,442,401 |

The two reports are seeds 4815 and 11740, above. That commit had the rule that they broke. With today's rule we ran 400 seeds, 114 and 200705 among them, with no report.
Before that, 5,600 seeds on the code of `837834c` gave none, and 2,400 on `60f05e6` only seed 200705.

After this release's fixes, **2,000 seeds gave no report**, on a shared machine of 32 cores. They ran on several commits, none of them the last.

| Seeds | `--batch` | Code |
| --- | --- | --- |
| 0 to 499 | 100 | `b2832a65` |
| 500 to 674 | 25 | Drafts of `5d45cd26` |
| 675 to 1,299, and 1,925 to 1,999 | 25 | `5d45cd26`'s change, on earlier commits |
| 1,300 to 1,924 | 25 | `3f7b6995` |

The first three rows compared 30,438,420 lines, with 92,710 entries saved and 710,301 installed. For the lost interface 213 requests were skipped, all in JVMs whose own compilers may take the programs.

### An hour under load

`fleetwarm lab soak --seconds 3600`, with these options. Every answer was checked, and none was wrong. **This was the first runtime with C2's code**, that of
`4194626`, with `9d2f555` for the agent. The hour has not been repeated on the many changes since.

| `--service`, `--collector` | More | Answers | Installs |
| --- | --- | --- | --- |
| `shop`, `g1` | `--beside-a-seeder`, which gave 7,864,016 answers of its own | 7,892,046 | 8,174 |
| `shop`, `g1` | `--opentelemetry --size medium` | 14,718,062 | 10,010 |
| `shop`, `serial` | | 13,054,454 | 6,300 |
| `payments`, `serial` | `--odd-seeder --seeder-mix travel` | 30,263,141 | 2,971 |
| `documents`, `parallel` | | 17,450,747 | 4,213 |
| `parcels`, `g1` | `--late-changes`, and compact headers | 55,418,483 | 2,627 |

### 1,010 warm starts

On `4badc74`, `fleetwarm lab soak --seconds 3 --size small --at-once 2`. Half were ended by SIGTERM. None failed.

| `--service`, `--collector` | More | `--starts` | Answers | Fewest installs |
| --- | --- | --- | --- | --- |
| `payments`, `serial` | `--odd-seeder --seeder-mix travel`, and one processor | 250 | 3,168,144 | 2,326 |
| `payments`, `g1` | Compact headers | 250 | 3,943,215 | 2,736 |
| `parcels`, `g1` | | 250 | 6,475,238 | 2,203 |
| `documents`, `parallel` | | 200 | 1,567,718 | 3,624 |
| `shop`, `g1` | | 60 | 359,128 | 6,267 |

### Real programs

On `4badc74`, `lab/src/test/sh/real-programs.sh`. The plain, the seeding and the warm run agreed on every result.

| Program | Results | Installs in the warm run |
| --- | --- | --- |
| `javac` on Guava | 1,905 class files | 4,793 |
| Commons Lang's tests | 63,740 | 7,979 |
| Commons Math's tests | 6,559 | 6,185 |

## 2,000 seeds at 9f0f4f77

`fleetwarm lab fuzz --java --programs 2000 --batch 50` found no fault on Temurin 25.0.3, with G1, the serial and the parallel collector in turn.

## With ZGC's forced collections

c0d4fbfc had dropped the collection that ZGC was made to start every 0.1 s. It is back. `fleetwarm lab fuzz --java --batch 50 --collectors Z,G1,Serial,Z,Parallel` then found no fault in these seeds:

| Seeds | Under ZGC | Code |
| --- | --- | --- |
| 0 to 1,199 | 500 | fa5ca047, with those collections |
| 1,200 to 1,349 | 50 | cb891170, before its last rebase |

That falls short of 2,000, and none ran on the last commit. The machine was overloaded, and the run was stopped for the checks' sake.

## After the bug fixes

`fleetwarm lab fuzz --java --batch 50 --collectors Z,G1,Serial,Z,Parallel` found no fault in seeds 40,000 to 40,199 at bd6ffca1, nor in 40,200 to 40,999 at ababee9c. Both runs were stopped for lack of CPU time, short of the 2,000 seeds that we aim at.

## 2,300 seeds for 0.7

At 160ad050, on Temurin 25.0.3, `fleetwarm lab fuzz --java --batch 50 --collectors Z,G1,Serial,Z,Parallel` found no fault in seeds 70,000 to 72,299. The first 2,000 took 64 minutes on nine cores. Later commits of 0.7 do not change what is compiled or installed.

On conda-forge's 21.0.10 it found none in seeds 80,050 to 80,149, with G1 and the serial collector. Two more batches showed nothing: by mistake they asked for ZGC, which is not served there, so they ran as plain `java` and the fuzzer reported that as 18 faults.

## Archives, weavers and the instance's own C2

At 160ad050, 325 fresh seeds found none of the wrong answers that testers then found by reading. The fuzzer had no archive and no agent. It also turned `OmitStackTraceInFastThrow` off in every JVM, which hid a whole kind of fault. Each seed now has three more programs, from `generator/Sketches`.

| Program | What it does | What it needs |
| --- | --- | --- |
| Plugins | Each is in a loader of its own, may be loaded anew, and uses what its indirect supertypes declare. The consumer does so late. | Three batches in five have an archive or an AOT cache. In half of those, only the seeder's side has it. |
| Callers | Call methods of the JDK's that have intrinsics or lie behind one, and test what a handle returns. | Two batches in five have an agent. It redefines four classes, early, late or never, and marks two with an interface as they load. The consumer's agent chooses anew. |
| Strays | Their traffic traps the cached code, runs on in the instance's own C2, and then has its first fault. | A seeder and an instance of their own, with the JVM's default for kept exceptions |

The request that shows the weaving is compared only where cached code runs alone, because the JVM's own intrinsics skip what is woven too.

**Against 642e7c48,** with `--launcher` and `--batch 6`:

| Fault | Seeds | Programs that showed it |
| --- | --- | --- |
| An initializer is skipped | 6 to 11 with an archive and `--public`; 18 to 23 with an AOT cache | 0 of 6; 2 of 6 |
| What is woven is skipped, or an `instanceof` is wrong | 12 to 17 and 24 to 29 | 12 of 12 |
| A first exception has no message | 0 to 29 | 5 of 30 |

The first run missed the archive's fault, because the request `call` ends with `all`, and so every consumer came early.

**A batch now has 10 seeds by default, and not 100.** HotSpot's verification of the heap searches a loader's list for each of its classes, so it takes the square of their number. With the new programs, five batches of 50 on four busy cores had mostly not ended after 25 minutes.

**Plain `java` 21 differs from itself with an archive.** At first the oracle had no archive. In seed 210,059 an interface makes a default method abstract again. The call threw an `AbstractMethodError` without the archive, and with it returned a value, under plain `java -Xint` too. So each oracle now has the archive of the JVMs that it judges. That seed is still reported for its seeder: with the archive, plain `java`'s own compiled code throws where its interpreter does not, 107 times against none. The fuzzer has no excuse for that yet. The instances that ran only cached code were right.

### The runs with these programs

`fleetwarm lab fuzz --java --batch 10`, on four cores beside the checks. That is far short of 2,000 seeds. Only those of 152ca1cd ran on the compiler that keeps objects.

| JDK | Seeds | Code | Seeds with a report |
| --- | --- | --- | --- |
| Temurin 25.0.3, with ZGC in two batches of five | 110,000 to 110,119 | e8a97240 | None |
| | 120,000 to 120,149 | A draft of ee7755c6 | None |
| | 300,000 to 300,119, with ZGC in one batch of four | 152ca1cd | None |
| conda-forge's 21 | 210,000 to 210,079 | e8a97240 | 210,059 |
| | 220,000 to 220,079 | A draft of ee7755c6 | 220,046 and 220,077 |
| | 310,000 to 310,059 | 152ca1cd | None |

All three are [one fault of JDK 21 with an archive](bugs/archive-of-jdk-21-hides-a-missing-method.md). In the last, cached code shows it too.

### Beside the fixes for native code and handles

With `--threads 2`, on the idle time of a crowded machine, and ZGC in one batch of four on JDK 25. Each run was stopped, so a count is of the batches that had ended, and the last two may be out of order. With the runs above, that is still short of 2,000 seeds, and none ran on the last commit.

| JDK | Seeds | Code | Seeds with a report |
| --- | --- | --- | --- |
| Temurin 25.0.3 | 270 from 400,000 | f2149ea4 | None. Two batches could not be judged. |
| | 250 from 420,000 | A draft of a04e64ab | None |
| conda-forge's 21 | 260 from 410,000 | f2149ea4 | 410,017, 410,048 and 410,153 |
| | 260 from 430,000 | A draft of a04e64ab | 430,054, 430,122 and 430,226 |

In the batches 400,070 and 400,110 a seeder ended without its statistics. We suspect that it got no CPU time for 10 s of its exit, and did not confirm that. Both batches passed on the later code.

All six reports have an archive and a method that a plugin lacks, so we take them for [that fault of JDK 21](bugs/archive-of-jdk-21-hides-a-missing-method.md). With its fix, 220,077 and 410,048 are reported only for the seeder, whose own compilers run. In the other five it is plain `java`'s interpreter that returns a value, where compiled code throws. In 430,122 shared code throws too.

### Beside the watch on libraries

Ten runs at a time, on the idle time of a crowded machine, with ZGC in one batch of four on JDK 25. Each took 20 seeds after another from a multiple of 1,000, and every batch that began was judged. Together that is 1,800 seeds. Only 600 ran after the last change to what a seeder claims, and none on the last commit.

| JDK | Seeds | Code | Seeds with a report |
| --- | --- | --- | --- |
| Temurin 25.0.3 | 720 from 500,000 to 505,000 | 74232d59 | None |
| | 360 from 520,000 to 525,000 | 1dff0e88 | None |
| conda-forge's 21 | 480 from 510,000 to 513,000 | 74232d59 | 15 |
| | 240 from 530,000 to 533,000 | 1dff0e88 | 533,011 and 533,016 |

All 17 have an archive and a call of a method that a plugin lacks, and all 17 passed when we ran them again without an archive. So they are [that fault of JDK 21](bugs/archive-of-jdk-21-hides-a-missing-method.md). In 14 it is plain `java`'s interpreter that returns a value. Only in 512,012 did an instance that runs cached code alone differ, and it threw the error that the specification asks for.
