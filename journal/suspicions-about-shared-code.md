# Suspicions about shared code and the agent

Model testers and reviewers left these leads with no script, most of them at 5a990681. Another model judged each. Leads that had become cases before are left out.

## Shown and fixed

| Lead | Entry |
| --- | --- |
| A handle's call of `Math.floor` gets no test for NaN | [handle-to-floor-quiets-a-nan](bugs/handle-to-floor-quiets-a-nan.md) |
| Checks intern the names of classes | [check-interns-class-names](bugs/check-interns-class-names.md) |
| Each lift leaks native tables | [lifts-leak-native-tables](bugs/lifts-leak-native-tables.md) |
| A seeder keeps something of each redeploy | [redeploys-fill-a-seeders-heap](bugs/redeploys-fill-a-seeders-heap.md) |
| A SIGTERM before `main` blames another agent | [early-exit-blames-another-agent](bugs/early-exit-blames-another-agent.md) |
| The service runs on after `Agent_OnUnload` | [service-calls-an-unloaded-agent](bugs/service-calls-an-unloaded-agent.md) |

## Shown, and not fixed

| Lead | Result |
| --- | --- |
| An instance's memory grows under ZGC with redeploys and retransformations | Over 400 redeploys its anonymous memory grew by 2.3 MB, and plain `java`'s by 1.5. HotSpot's internal memory grew by [eight bytes for each install](bugs/redeploys-leak-method-ids.md). The tester's 237 MB did not show there; ZGC's heap is not part of that figure. |
| Good entries count as malformed beside an agent that retransforms | True in four of five runs of `javac`. A retransformed class makes its lambdas anew, so the entry names another class than the old lambda that is still in use. The install is rightly refused, and only the statistic's name misleads. |

## Run, and held

| Lead | What was run |
| --- | --- |
| The fuzzer hangs in seeds 5151 to 5200 under ZGC | They passed in 311 s, with 394 s of CPU time. That is the usual 8 s a seed, so the earlier nine minutes fit a loaded machine. |
| A declined intrinsic leaves the guard of a store dangling | An instance's C2 compiled 200 shapes of stores through handles without a crash, and declined 16 intrinsics. It did so with `StressIncrementalInlining` too. That code was not run. |
| A first burst outruns a seeder's raised `MaxMetaspaceSize` | Three seeders idled for 12 s and then ran `javac`, with the 10 MB that plain `java` needs. All answered. |
| A critical region hangs a seeder's exit under ZGC | Twelve exits of the gzip case's program all ended with 0. |
| A serial heap that was full in the first second fails later | After letting go of 4 MB, two instances took 3 MB sixty times without an error. The tester's three layout flags were not recorded, and not tried. |
| An instance's C1 comes too soon for a narrow thread | With the local compilers, the native thread's case overflowed in 1 of 30 instances and in 16 of 30 runs of plain `java`. So that form has no one right answer, and the two cases still keep those compilers out. |
| A stable static's zero is folded with no claim | Temurin 25.0.3 has no stable final static that is not an array. |

## Judged by reading

| Lead | Verdict |
| --- | --- |
| An unloaded parameter's class gives a wrong answer | Closed earlier: such a method is not shared. |
| The count of local compiles keeps a dead plugin | Closed earlier: that list of classes is a hold, for which a failed allocation waits. |
| A chosen instance overflows when it drops its code | Closed earlier: it drops code as a revocation does, and a deep thread then waits for C2. |
| With no room for a thread, our hook keeps the service's from starting | With no room at all, theirs fail under plain `java` too. Ours can take the last places, as [the agent's other threads do](bugs/agents-threads-count-against-a-limit.md). |
| The added room shows | True. A service that fills its heap gets up to 8 MB further. |
| Profiles show a secret's characters | True, for a holder of the publishing key. docs/secrets.md says so. |
| Any version of OpenTelemetry's agent is trusted | True. No other version was compared. |

## Seen, and not traced

- A seeder publishes a method again each time that it is compiled. With 1,000 redeploys of 21 methods it saved 21,265 entries. Whether equal ones take room in the build's quota was not measured.

## Not reached

- The agent's failed allocation counts against G1's overhead limit.
- The agent's threads make C1 fold a static of the JDK's sooner.
- A gate that a debugger holds across a purge keeps purged code.
- The fuzzer's old crash under ZGC, the JVM that died without a word, and the wrong last answers of killed benchmark runs. None has a way to repeat it.
- An update of the JDK moves an offset, or C2 uses a fact that has no claim.
