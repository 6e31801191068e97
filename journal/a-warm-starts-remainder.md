# What is left of a warm start

**Problem.** Most starts of a rollout take a finished pack, and each lost 5.1 to 5.7 s against a floor of 1.6. The aim was a second less. **We got about 8% of the loss in CPU time, which the lab could not confirm.** Most of it is from [the right of way](right-of-way.md). Every policy that we tried beside that was at its break-even.

## Method

Payments ran on one core of a busy Intel virtual machine, with Temurin 25.0.3, the serial collector and `--auto-seed`. Its pack had 6,727 entries in 8.9 MB, from one seeder for each of three cohorts, and the node was on the same machine. Figures are CPU time in ms up to the 8,000th answer, of which about 500 is the requests' own work. All variants of a service gave the same answers.

The machine drifts by a third, so two to five variants ran at once on one core, each in a session of its own, which the scheduler treats as one. Three such runs agree within about 20. Compare only figures of one run. The rollouts' machines take about 1.7 times as long for each part.

## Where the time goes

| Part, at f2149ea4 | ms |
| --- | --- |
| The service in the VM and the kernel, mostly loading and linking its classes | 1,100 |
| The service in the interpreter; in compiled code beyond its steady cost | 400; 200 |
| Checking 19,000 claims | 230 |
| 6,400 installs | 150 |
| Filing routines and finding their methods | 150 |
| Inflating 26 MB; receiving it, and the scratch file | 130; 130 |
| Hashing the jars; loading 490 classes of ours and setting hooks | 60; 150 |
| C1 for 830 methods of ours; for the JDK's, just before their entries; for the rest | 190; 70; 80 |
| C2 | 130 |
| The collector | 150 |

These are estimates from several profiles. 160ad050 took 180 less than f2149ea4, with a pack of one cohort. `--auto-seed` costs nothing: it hashes the jars sooner, which saved 75 before the right of way and nothing after it.

## What was kept

| Change | Gain |
| --- | --- |
| [The right of way](right-of-way.md) | 180 to 350 |
| The JVM's code is opened once for all tripwires, not for each call that is redirected | About 15 of the 24 in `mprotect`. With the next row, 32. |
| C1 does not inline a busy method of ours that has over 16 bytes | 40 and 10, in two runs |
| One table for names, no stream for a plain text, and fewer readings of the memory's limit | Too small to see |

## The versions side by side

Each version had seeders of its own. The last row has that afternoon's other changes too, among them a smaller pack.

| Version | At once on one core, nine starts | Alone in turn, nine starts | Their first answer | `lab compare`: lost by its own speed, mean of 21 starts |
| --- | --- | --- | --- | --- |
| 160ad050 | 3,383 | 3,143 | 2,142 | 3.71 s |
| f2149ea4 | 3,553 | 3,214 | 2,107 | 3.89 s |
| With the changes above | 3,295 | 2,978 | 1,914 | 3.90 s |

The lab's starts scatter by 0.66 s, so a difference of two of its means is good to 0.2 s. It shows no gain, and is about 1.3 times that error from the 0.27 s that CPU time predicts. It ran on three cores of a crowded machine, with its own threads on those cores, and its losses did not follow the agent's CPU time at all. A quiet machine has to decide.

## What gained nothing

| Variant | Result |
| --- | --- |
| C1 takes our small methods after 1,000 calls, and all after 1,500 once 1,000 entries are in | C1 38 less, our threads 45 more |
| C1 takes our methods after 2,000 turns of their loops | Our threads 27 less, C1 30 more |
| Our thread yields or naps while its busy method waits for C1 | Within the noise, though 290,000 of its calls are interpreted during such waits |
| The JDK's methods that our threads make hot get no profile, or wait for 1,500 calls | Within the noise |
| The hottest of a batch go in first | Within the noise |
| An install after 16 calls; after 128 | 90 more; 310 more. An interpreted call among compiled ones costs about 0.4 µs. |
| An install at the first call; as soon as the class is linked | 50 less and 11 more, and in shop 100 more; 22 less, for 3 MB more memory |
| Looks 3 ms apart; 30 ms | 8 less; 29 less |
| The brake from the first arrival; from the agent's start | Within the noise; 100 less by itself, and 20 to 40 beside the right of way |
| No collection for the growth of metaspace | 22 less, and plain `java` would gain as much |
| [No entry for a small method that all its callers inline](patches/no-entries-for-inlined-methods.patch) | 700 fewer entries, in a pack of the same size, and 50 more |

The last was the most promising. By their entry barriers, 1,928 of 6,298 installed methods never ran before the 20,000th answer. But they are small, with 18% of the bytes. The patch left out only those that the seeder had also seen fall silent, and each variant had a seeder of its own.

## What stands in the way

The agent and the JVM's compilers take about 1,300 of the 2,900 that are lost. No part of that is a fifth of it. Two changes could still be large, and neither was built:

- **Compiled code for the agent itself.** Loading, interpreting and compiling our own classes takes about 450, and C1's code is slow besides. Shared code for them would need a seeder that has run the receiver's code on a real pack.
- **A pack that inflates faster,** which [costs bytes](what-is-left-of-the-agent.md#not-built) that a herd lacks.

The rest is the service's own class loading, which only an AOT cache reaches.
