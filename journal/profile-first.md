# The seeder profiles before it compiles

## The problem

A warm payments ran at 85% of plain `java`. A JIT compiles a method after 5,000 calls, and the method's profile stops growing then. Small library methods get there during the boot or the first requests, and
all that inlines them later is compiled on those few facts. A JIT cannot wait, as waiting costs its own service. A seeder can: one JVM pays, and all instances gain.

## The design

`seeder/Profiling` holds C2, `Settling` says for how long, and `Schedule` what is compiled afterwards. [The manual](../hotspot/README.md#the-seeder) has the rules.

**How C2 is held.** By its four thresholds. The experiments before this had lowered `TieredStopAtLevel`. Reading `compilationPolicy.cpp` showed two traps in the other ways. C1 asks several times in one compile whether it is the only compiler, so
that flag must not change under it. And a hook that drops requests to C2 leaves the policy to turn C1's profiling code into code that only counts, once a profile is "full".

**How the wait ends.** A census counts the filled cells of the service's own profiles (*facts*), and their calls and turns of loops (*work*). Payments, on one core at full load:

| Seconds | Work, millions | Facts |
| --- | --- | --- |
| 3 | 0.02 | 37,016 |
| 5, the end of the boot | 0.4 | 159,507 |
| 9 | 8 | 215,680 |
| 14 | 40 | 226,158 |
| 18 | 85 | 227,671 |
| 40 | 289 | 229,242 |

The wait ends when the second half of the work has brought at most 1% of the facts. That is the same number of requests at any load, and it cannot happen in a boot, whose facts grow to its end.
A census takes 2 to 20 ms in one native loop, and is paced to 2% of a core. The JDK's methods are left out, as our own threads use them.

**Small programs are never held.** The wait begins only at 20,000 facts, and puts what C2 has made until then back to profiling. So the fault cases' programs meet the JVM's usual order of events. The same rule begins a second wait after a redeploy.

**A boot alone publishes nothing.** The first version let C2 go after ten idle seconds. But a pod often idles between its boot and its traffic. Code from the boot has fewer claims than the code that follows, so an instance would install it first, and
keep it for good. A seeder that was slow to grow can still publish a few such entries in its first second.

## What each change gains

Steady speed in percent of plain `java`: answers per CPU-second, one core, the serial collector, huge pages for all, and the first 3 MB of answers compared. One seeder differs from the next by three points or more.

The best run was of payments on a machine of 32 cores that ran nothing else, all seeders at once with traffic until `await` passed, beside four plain JVMs (97 to 105):

| | Each seeder | Mean | The wait, s | CPU until seeded, s |
| --- | --- | --- | --- | --- |
| No wait | 94, 98, 93, 95, 96 | 94.8 | 0 | 159 |
| Until the second half brings 5% | 101, 94, 98, 88, 101 | 96.3 | 11 | 170 |
| **Until it brings 1%** | 104, 106, 109, 93, 99, 107, 105 | **103.2** | 24 | 181 |
| That, and up to three tests at a call | 102, 103, 102, 98, 104, 102, 104 | 102.1 | 24 | 198 |

`lab compare` on a busy machine, with two seeders each, gave these without the wait and with it. Payments on two cores with G1: 96 and 98; 103 and 101, and a start lost 1.8 s either way.
Routes on one core, to which nothing was tuned: 98 and 101; 102 and 99.

The runs before these were smaller, and show only large effects.
The machine was busy in all but the second column, and its plain JVM of documents may still have been compiling. Other changes landed between the columns, so compare only within one.

| | Payments, first build (1 seeder) | Payments (4 each) | Payments, later (1) | Documents (1) |
| --- | --- | --- | --- | --- |
| No wait; with it | 89, with no lukewarm code; 95 | 89; 90 and 93 | | 108; 112 |
| A wait of 60; of 300 million | 95; 92 | 93; 99 | 102; 101 | |
| Profiles of arguments and results (`TypeProfileLevel=222`); none | | 90; 90 | 102; 102 | 112; 114 |
| Entries down to 200 calls; to 5,000 | | 93; 88 | | |
| From the first call; as usual | | 93; 93, and 343; 631 installs lost | | |
| One profile for all; the boot cleared | | | 102; 101, and 199; 850 installs lost | |
| One test at a call; up to three; up to six | | 93; 93 and 90; 89 | | 112; 114 |
| All receivers in sight; the rare ones hidden | | 95; 93 | | |
| `InlineSmallCode` of 1,000; 2,500; 6,000 | | 91; 90; 88 | | |
| Profiles trusted from 1,000 calls; from 100 | | 90; 91, and 325; 524 installs lost | | |

In the first two columns the seeder's traffic stopped 15 to 25 s after its wait, and in the others it went on until `await` passed. That explains the one large gain of a longer wait: with traffic cut short, methods of middling heat were compiled on thin profiles.
With traffic that goes on, five times the wait gained nothing.

## Boot variants that give way

The other design publishes code from the boot, clears the profiles, and publishes code from the traffic alone, which an instance takes once its boot is over. Its steady speed can be no better than that of the cleared profiles, so we built that half first:
[the patch](patches/clear-the-boot.patch). It gained nothing, and lost four times the installs. The boot is under 1% of payments' work, so it hardly weighs on a frequency, and the branches that it keeps alive are cold. The other half would double
the pack and the seeding for that, and was not built.

## Calls with many receivers

C2 tests for at most two receivers, and otherwise goes through a table. [A patch](patches/more-receivers.patch) chains up to six of C2's own tests. It gave right answers and no gain that we could see, for a tenth more compiling.

## What C2 sees of a wider profile

A class in a profile is used only behind a test for that very class, whether it is a receiver's or a guess that travels with a value (`doCall.cpp`). So the class is in the code, and is claimed. The hook that asks
whether a receiver has the call's interface covers guesses too. The trouble is the opposite one: C2 *sees* every class in every row, each class that it sees is claimed, and an instance that has not met a rare one would wait. `record/Receivers` hides them.
It hides our own classes too, which the agent's threads leave in the JDK's profiles.

## Entries for the lukewarm

[An earlier entry](cost-of-the-redesigns.md) suspected them of costing three points. They gain: without an entry, a method of middling heat is left to the instance's C2, which has no profile of its callees and may not inline them.
They are compiled last, so their size keeps no hot caller from inlining them. The limit for that (`InlineSmallCode`) made no difference either way. Payments' pack has 6,200 entries in 7.8 MB with them.

## What it costs the seeder

In the best run, two more seeders served payments for 220 s with no evidence. By second 180 each had lost 107 s, and plain `java` 69: 155%, against a gate of 200%. One pair on a faster, busy core lost 70 s against 32, or 80 against 43, depending on
whose speed is taken for full. C1's code with full profiles serves at 4% of full speed, and C2 then needs half as long again as in plain `java`.

The sweep would add as much again, so it is paced. Its first rule took any quarter of an idle core for spare. In [a rollout](rollout-that-seeds-itself.md) the load's tunnels shared the seeders' cores, and those lost 270%.
The pause now grows from 30% of the cores on. That rollout was not run again for this entry.

**Its latency was not bounded.** Payments on one core, at a fixed rate from its first answer on, counted from when each request was due. One run each, and the answers were only counted:

| Requests a second | p99 of the first minute: plain; seeder | Of the second |
| --- | --- | --- |
| 200 | 2.4 s; 1.7 s | 6 ms; 8 ms |
| 1,000, a twelfth of full speed | 8.7 s; 22.8 s | 7 ms; 1.3 s |

Above what C1's code can serve, requests queue for the whole wait. [A later entry](a-seeder-under-traffic.md) has what was done about it.

## What the wider rows broke

A model's review and the checks found that an AOT cache fits only JVMs with its maker's `TypeProfileWidth`, even if it holds no profile. Such a seeder now keeps two rows, at a cost that was not measured.
With all compiles put off to a batch job's exit, their entries filled its heap, as nothing published them until the last had ended.

## Two causes of "the seeder has no code for a hot method"

- A sweep skipped a method that had C2's code, but whose record still waited for the reader. If that was the last compile, the seeder left without it. Such a method now counts as pending.
- A request to C2 loads the classes in the method's descriptor. An instance makes no request, so an entry that had seen such a class waited for good, as `Host.work` did for `XMLGrammarPool` in `literal-outlives-its-plugin`. Whether it had depended on the order of compiles. A seeder now loads none.

## Wrong guesses

- *Profiles of arguments are part of the gain.* They had only been tried together with the wider rows. Three comparisons were ties, and each start with `--auto-seed` would pay for them.
- *A seeder's idle cost grows with its threads.* That went with the sensors for traffic. With 10 and 5,000 threads it was 0.8 and 0.6 s a minute, in the first minutes. A census is now taken only after C1 has been busy.

## Not tried

Merged profiles of several seeders, and a choice among their variants by measured speed.
