# Sharing code beside a tracing agent

**Problem.** The sample `orders`, a thin Spring Boot service, stayed at 80 to 81% of plain `java` beside Datadog's agent 1.68.1. Its seeder refused 1,430 compiles as `generated`.

**Wrong guess.** We suspected the woven methods. There are only about 25 hot ones. A log of each refusal showed these causes:

| Cause | Fix |
| --- | --- |
| The tracer's own classes lie in `trace/`, `shared/` and other folders of its jar, and we looked only in `inst/`. So they counted as generated, and nothing that named them was shared. | Each top folder with hidden classes counts. |
| The agent adds `__datadogContext$N`, two accessors and a `serialVersionUID` to classes such as Hibernate's session. A class with an unknown name in it is refused, and so are its users. | These are words of a known generator. |
| No woven method could travel, and no caller could inline one. | `secrets/WovenMethod`, below |
| Hibernate names its access optimizer after an entity's properties. | Such a name is known if the entity has them. |
| CGLIB's proxies have another shape in each process. | [They get no name.](bugs/numbered-proxy-keeps-its-callers-cold.md) |
| A ban on inlining outlived its cause. | [It ends.](#a-ban-on-inlining-outlived-its-cause) |

## Which woven methods may travel

`SameBytecode` already claims a method as it is after all agents, so the question is only privacy: an agent can weave in a setting. That claim's digest covers the paths that never ran too, and a short secret could be guessed from it.

| Option | Result |
| --- | --- |
| Check only the names and literals | Not built. Opcodes can spell a rule, and the advice of a large agent has thousands of texts that a setting may equal. |
| Encrypt the entry with a key from the woven bytes | Not built. A short secret could be guessed. |
| Run the weaver again without settings | Not built. It would run the service's code. |
| **Match the steps against the method's file and whole bodies of advice in the agent's jar** | Chosen. A body costs four bytes a step, and a seeder reads them at its first woven method. |

Byte Buddy puts *wiring* between the steps: loads, casts, tests for null, the method's own names, and each agent's code for failures and added fields. `secrets/Wiring` lists it. Its order is not checked. At first any zero, class or field
of the build passed for it, and so [such settings showed](reviews/woven-methods.md). The first version also let `new Limit(2)` pass as an index, and let advice that only returns `true` vouch for any `true`.

With that first version, three hot woven methods were left beside Datadog. They are the controller's, into which its debugger weaves a probe's number at run time. Beside OpenTelemetry 2.34.0 they were two of the JDK's, which it rewrites by hand, and one lambda.

## A ban on inlining outlived its cause

After all that, a profile still showed `ConcurrentHashMap.get` as a call where plain `java` inlines it. To shrink a frame that is too large, a seeder keeps C2 from inlining one callee, by a flag that holds for all callers. It never cleared that flag.
An agent's matchers have deep frames and are compiled early, so they chose which of the JDK's methods the service could inline. `capture/Cuts` now clears the flag after the caller's last try.

That costs compiles, since each such caller must find its own cuts. Beside OpenTelemetry a seeder compiled again 561 times in place of 481, and gave up on 21 methods in place of 6.

## Measured

Steady speed in percent of plain `java`, on a busy machine, with **one seeder for each figure** and all answers right. Seeders differ by about three points, so only the first step is certain.

By hand, with G1 and both JVMs on one core, as the median and the range of four to eight pairs:

| Step | Pages | Datadog | OpenTelemetry |
| --- | --- | --- | --- |
| Before | Small | 81 (80 to 81) | |
| The agent's folders, its fields but for `serialVersionUID`, and any woven method | Small | 86 (84 to 86) | |
| The first four fixes | Huge | 95 (94 to 100) | 91 (88 to 102) |
| That, with `--public '*'`, which bounds what privacy costs | Huge | 97 (94 to 99) | |
| CGLIB's proxies, and receivers by calling context | Huge | | 100 (93 to 101) |
| That, with no hand-over | Huge | | 97 (97 to 99) |
| Bans end | Huge | | 99 (97 to 130) |

The pair at 130 was the first after the plain JVM had rested. Paired directly, the last instance ran at 102% (95 to 104) of the one without that fix.

By `lab compare --size medium`, with huge pages two starts each, and one plain twin, whose own luck is in each figure:

| Service | Shape | With | Speed | Lost capacity, s |
| --- | --- | --- | --- | --- |
| `orders --datadog` | small | The first five fixes | 97.5 | 13.0, against plain `java`'s 26.6 |
| `orders --datadog` | usual | Those, and receivers by context | 98.9 | 9.7 |
| `orders --datadog` | small | All, and receivers by context | 106.1 | 12.8 |
| `orders --datadog` | small, JDK 21 | The same | 104.5 | 12.3 |
| `orders --datadog` | usual | The same | 96.2: one start at 88, and one at 104 | Infinite for the slow one |
| `orders` | small | The same | 108.7 | 5.9 |
| `catalog` | small | The first four fixes | 99.4 | 4.9 |
| `parcels` | small | The first five, and receivers by context | 98.2 | 2.7 |

## What is left

- Of two starts from one seeder, on two cores beside Datadog, one stayed at 88%. The cause is not known.
- One instance ran Tomcat's `getTask` in the interpreter although that had C2's code, which took about 1.5% of its time. Its callers were frames of `runWorker` in code that had been dropped, and that never return. Plain `java` spent as much in the interpreter in some runs.
- The kernel `Buf` still waits for its hand-over. Folding its offset [would show a setting](fixed-handles.md#what-it-costs).
- The kernels `Npe`, `Index` and `FarNpe` ran at 93 to 106% with eight seeders, so their rare slow runs did not come back, and have no known cause.
