# The start of a small service

**Problem.** Routes lost 76% of what ad5bf258 does on one core and 89% on two, against a goal of 70%, and its first answer came later. Earlier changes had been judged on shop, whose boot is ten times as long and hides any fixed cost.

All figures are in ms, from a busy AMD EPYC machine with Temurin 25.0.3. Variants ran in random order on one seeder's code, and each figure is the mean of the faster three quarters of its starts.
The script did not check answers, and times by the clock are good only to about 5%. So they steer, and [the figures](../docs/figures.md) decide.

## Where the time goes

On two cores, routes lost 945 and ad5bf258 1,217 (medians of five). Of those, 697 and 687 passed before the first answer, and plain `java` took 648 to get there. So the goal leaves some 200 for all that is not plain `java`'s own boot,
of which most is loading classes.

| After the launch | What has happened |
| --- | --- |
| 39 | Plain `java` has loaded the main class. |
| 60 to 75 | The JDK has started its support for agents, and has searched the class path for ours. |
| 90 to 130 | We have loaded the main class. |
| 110 to 150 | A node has answered. |
| 240 to 310 | The hooks are set and the jars are hashed, for about 60 and 55 of CPU time. |
| 275 to 340 | The first entries have come, and with them the brake. |
| 355 to 415 | The first code goes in. |

Most of what C1 and C2 do in the whole start is done by then. With our threads they want more than the second core, so the main thread waits for about 110 longer than under plain `java`.

## Changes

Routes on two cores, 16 starts each, up to its 5,000th answer. [A patch](patches/early-brake.patch) against 09cb3592 has the switches.

| Change | First answer | 5,000th | C2 | C1 | Kept |
| --- | --- | --- | --- | --- | --- |
| ad5bf258 | 762 | 1,586 | 247 | 322 | |
| None | 786 | 1,521 | 190 | 281 | |
| **Our threads ask C2 for nothing** | 758 | 1,500 | 143 | 277 | Yes |
| Looks 2 ms apart in place of 10 | 747 | 1,471 | 186 | 275 | No: on payments it added nothing to the row above. |
| Installs before the first call | 789 | 1,626 | 191 | 287 | No |
| The brake from a node's first answer until the entries come | 741 | 1,392 | 89 | 245 | No |

Hashing and filing made the JDK's methods for buffers and strings hot, just before their entries came. With those requests dropped, C2 took 122 in place of 177 on one core, and 150 in place of 203 for payments on two.
On one core the first answer came after 1,232 in place of 1,391, and ad5bf258's after 1,258; about half of that difference was the machine. A seeder keeps its requests, and so does a JVM whose cryptography is Java code.

The early brake is the largest gain, and we left it out. It would hold the compilers for longer than 200 ms while no code is arriving, also in a start that then finds none. Cut off after 150 ms, it saved about 30 on one core.

| Also tried, on one core | Result |
| --- | --- |
| JDK methods that our threads make hot get C1's code without a profile | No difference |
| They stay in the interpreter | Our threads took 115 more. |
| Our own methods go to C1 after 600 calls | C1 took 18 less, and our thread 48 more (five starts). |

## Not built

| Idea | Why |
| --- | --- |
| Disarm the entry barrier at the install | The first call of new code runs `cpuid`, which is slow in a virtual machine: 12 of routes' start. But that is HotSpot's fence for code that another thread has written, and we do not know that we can do without it. |
| Hash the roots in `prepare` | [As before](a-cheap-agent.md#not-built), a start could not tell that they are unchanged without reading them. |
| Inflate only what is wanted | 2,773 of routes' 2,958 entries go in. Inflating takes 40 to 50. Putting the pack's end off would bring the first answer sooner, and lose as much. |
| Start without `java.instrument` | It could save up to 30, but the agent needs it to open the JDK's packages and to wait for other agents. |

**Wrong guess.** I expected one large cost. The profile is as flat as shop's: after inflating, no function has more than 3% of the agent's time.
