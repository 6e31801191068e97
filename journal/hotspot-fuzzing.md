# Fuzzing the stock JVM's runtime

## The problem

A mistake in shared machine code is a crash or a silent wrong answer. The sample services agreed with plain `java`, but
they take few surprises. The generated programs take many, yet they do not fit this runtime as they are: they are over in
milliseconds, before an instance has its pack, and a seeder costs half a minute of CPU whatever it runs. A check that
passes because no cached code ran is worth nothing, so the harness also had to show that it did.

## Choices

**Many programs in one JVM.** A batch moves each program into a package of its own, and runs a request of each in turn.
Batches of 10 seeds cost 14 s of CPU a seed, and batches of 100 cost 3 s. Most of the fixed part is the JDK's own methods,
some 2,000, which low thresholds make hot too. We kept them, since they are tested along the way.

**Pauses, not a switch in the product.** The host waits until one marker method has cached code, makes each call 24 times,
and between steps lets the gate's thread go idle. The seeder's history is cut short at random, so that its twin goes on
into events that the code has never seen.

**HotSpot's testing hooks for deoptimization.** The product build has no flag that deoptimizes at random, but
`-XX:+WhiteBoxAPI` can send all compiled frames back to the interpreter and leave the code installed. The host does that
from calls added to a third of the methods, and from a second thread, which catches loops and returns. Now and then it
collects instead, with the heap verified before and after.

**Counting frames, not installs.** Two of the three instances keep C1 and C2 off the programs. A frame that has just been
deoptimized there can only have been cached code. That is 70% of the frames met.

**The oracle interprets the programs.** It began as plain `java` with its compilers. That was wrong, as the next table shows.

## Plain java differs from itself

Most reports were of this kind. We reproduced all but the last without the agent; that one involves no compiled code.

| Difference | Cause | What the harness does |
| --- | --- | --- |
| A call goes through on a receiver that has lost the interface | C1 omits a check that the interpreter and C2 make | Where C1 runs, that program's comparison ends there: 425 times in 20,000 seeds |
| A bad call of an interface has a message, or has none | The tier | Compares the class and the frames |
| A failed cast to `int[]` does not name the array's module | C1 | Cuts the message there |
| Which of two faults in a plugin the verifier reports | Methods are in the order of their names' addresses | Compares only that it fails |
| Which of two final methods a plugin is said to override | The same, we assume | The same |

## What it found

| Fault | Found by | Fix |
| --- | --- | --- |
| After a yield, a virtual thread read **another thread's `ScopedValue`** | `OrdinaryJavaIT` | Graal takes the address of the carrier's cache for a constant. Its two intrinsics are off, so a read costs a native call; we did not time that. |
| Cached code called a receiver that lacked the interface which the call names | The fuzzer, in 3 of 800 seeds | Graal's check is off by default. It is on where another interface declares the method. |
| An overflow in `Math.multiplyExact` had no frame of `Math` in its trace | `OrdinaryJavaIT` | A call that has thrown gets no intrinsic. |
| A record's `equals` was refused for good in a young process | `OrdinaryJavaIT` | A branch of a method handle changes its form after 30 calls. Both forms now have one name. |

No fault was in the claims or the relocation, and nothing crashed. We had expected the opposite. All three wrong answers
were Graal's own, and the worst came from a few hundred lines of ordinary Java, since the generator writes no threads. The next
effort should go there: the rest of Graal's intrinsics, against newer parts of the JDK.

We nearly missed the second. Its first report was C1's same fault in the oracle, with cached code in the right.

## The runs

All on the runtime of commit `4d18df1`, with Temurin 25.0.3. The long ones ran on virtual machines of 8 cores.

| Run | Result |
| --- | --- |
| 20,000 seeds, from 0 | No fault. The counts follow. |
| 1,002 warm starts of the payments sample: both collectors, heaps of 128 to 1,500 MB, 1 to 4 processors, four kinds of traffic, 203 ended by SIGTERM | No crash, and 3.8 million right answers. Each installed at least 3,839 entries. |
| 18 written scenarios with 41 consumers, each on both collectors, with and without C1 and C2 for the guest | All as plain `java`. Without them, 38 consumers got cached code for the guest. Two are meant to stay cold, and in one the class that the code waits for breaks its bet. |

| 20,000 seeds on commit `4d18df1`, Temurin 25.0.3 | Count |
| --- | --- |
| Crashes and wrong answers, in 313 million lines of output | 0 |
| Entries published; installed | 1.1 million; 2.7 million |
| Services, of 40,000, seen running cached code: with the seeder's history; with another | 38,694; 35,403 |
| Forced deoptimizations; frames of cached code that they hit, at least | 7.9 million; 19 million |
| Collections; verified ones | 231,469; 41,240 |

An instance installs code only after eight calls, so a scenario's very first call is never cached. On an earlier commit
we also ran them with that limit patched to zero, with the same outputs.

**Can it fail?** With `ConstantValue` patched to hold always, 7 of 200 seeds gave wrong answers, and none of another 30.
With every claim's comparison patched out, 9 of 30 did. So the suite's batch of 8 guards against gross faults only.

**An hour under load was not completed.** The shop sample ran on one core with G1, under eight connections whose answers were
checked. The first run ended after 20 minutes, when our script changed the traffic in the middle of a cycle and the recorded
answers no longer fitted the shop's state. The second was killed from outside after 10. Neither had a crash or a wrong answer
before that. A third, on `4d18df1`, had none in its first 35 minutes, and was not followed further.

## Left open

- Graal fails on about one method in a thousand here, which is then left to C2. The one that we looked at has a
  `multianewarray` in a plugin.
- A seeder's last round is not repeated, so code that the VM drops during it is not saved. We suspect that this is why one
  hot method was once missing from a pack, and `OrdinaryJavaIT` allows for two.
