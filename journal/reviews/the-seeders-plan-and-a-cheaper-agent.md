# Review: the seeder's plan, and a cheaper agent

By a model that wrote none of it. It covers [the plan](../one-plan.md), [the stopped seeder](../a-stopped-seeder.md), [the agent's time](../what-is-left-of-the-agent.md) and [blind bets](../why-code-runs-without-its-entry.md).

## Found

All by reading the plan beside the five classes that it replaced. None gives a wrong answer, and none was shown on a real service.

| Fault | State |
| --- | --- |
| An heir's wait ends at half of the hot methods only if no more become ripe. That rule was lost for methods that come fewer than eight at a time, as under light traffic. | Fixed. `RipeningTest` fails without it. |
| Every heir went on to the lukewarm at the wait's end, even if little of the last release had fitted. It then said that what is hot was compiled, could store its profiles, and owed no code at a signal. | Fixed: only an heir whose inheritance has ended the wait does so. `CompilePlanTest` fails without it. Its replay had never been an heir's. |
| An heir whose reader had died of a full heap could pass for done, for up to 250 ms before it gave up. | Fixed, with no test. |
| An heir says that it is done while changed methods still collect their profiles, and its sweep has passed over those and all new code. They get entries once they are hot, or in the next sweep. The quiet that it used to wait for gave them some seconds more. | Open |

## Read, and right

- No verdict comes from a cache. A wait for a class only puts off a claim that does not hold yet, and an arrival that is missed costs one sweep.
- There is no hook on definitions. The agent holds the lock of a loader's list for one read, and keeps the loader weakly.
- A look for losses decides only what is installed again. No discard depends on it, or on the rarer search for loaders.
- Only methods of the agent's own loader pass by the tripwire on `Unsafe`. No short copy changes running code, or overlaps.
- The padding of SHA-256, a hash's bytes, a symbol's transcript and the parsing of a routine give what they gave.

## Run

- `./check numbers` confirms the offset of C2's counts of traps, on JDK 21 and 25.
- `InheritanceIT`, and nine cases on blind bets, mapped files, `Unsafe`, redeploys, and builds that are seeded again: all pass. The open `redeploys-leak-method-ids` goes wrong as before.
- `lab releases --shape usual` on payments, with a changed hot method and every answer checked. The machine was overloaded, so the times only show that each seeding ended. Each row is one chain, with the first release and then the next.

| Requests a second | Done, s | Entries |
| --- | --- | --- |
| 600 | 130; 50 | 6,573; 6,372 |
| 200 | 164; 123 | 6,586; 6,588 |

## Changed tests

`redeploys-fill-a-seeders-heap` has only a class's new name, and `WarmStartIT` allows one new line. `PaceTest` and `ProgressTest` are as strict for the new rules. `CompilePlanTest` has the order and the cycles that `AscentTest` had.

## Not checked

- A seeder's latency and memory under the sweep's larger share. `Pace` compares the use with whole cores, so by reading a pod that is limited to under 0.45 of a core always counts as calm.
- The speed of code without blind bets, if its method is hot in an instance.
- An heir with other traffic or with much changed code, on a real service. A redeploy at the moment when a claim waits.
