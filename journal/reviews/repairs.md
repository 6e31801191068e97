# Repairs and `reseed`

By a model that wrote none of it. It read the hand-over, the policy, the elections' and the ranking's changes, and ran real nodes and JVMs on an overloaded machine.

## Found and fixed

- [A hand-over of all code changed answers](../bugs/full-hand-over-changes-answers.md), in a long recursion and in a mapped file.
- A second `reseed` of a build without `--auto-seed` did nothing, though it reported success. Four starts of four took the first new seeder's code. Each request now has a number of its own.
- `savings-miss-a-slow-build` read an instance's gauge before it was there, and looked only once at the count of controls. Both now wait, for the same values.
- `census.py` gave a line to the next thread that was named under its id. That could still blame the agent for an ended thread, or spare it. It now tells threads apart by the JVM's log of their starts.

## Held

- The new case also passed on JDK 21, with ZGC and a virtual thread, and with a revocation after the hand-over had begun. Two instances of payments gave 3 million right answers during their first pass.
- `reseed` refused a reader's key, another service's key, and an unknown, revoked or retired build, and took a pinned one. Later starts took the new code and did not seed again, also after each node had been wiped in turn.
- The tools and nodes of cd585b2e worked with the note, and its instance ran to its end. On such nodes `reseed` succeeds, but takes effect only after their upgrade.

## Left as it is

- A reader's key that makes up a dozen reports had a build found slow within seconds. That costs the build's compiles and one seeding, and no answer. Most real reports come with readers' keys, so the nodes cannot tell them apart.
- A repair is of a build, and so reaches its sound cohorts too.
- The spikes of latency on one core. Safepoints are not their cause, and [C2's long compiles](../repairing-a-slow-build.md#the-pace) probably are.

## Not checked

The speed after a hand-over that leaves cycles alone, and a whole second pass of a real service. `reseed` with several cohorts or with its own service's key, which were only read. A sound build's safety rests on the author's simulation.
