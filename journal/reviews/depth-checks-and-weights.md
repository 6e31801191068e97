# Depth checks, weights and five small fixes

A model that did not write them tested [the depth check of handed-over code](../repairing-a-slow-build.md#long-cycles) and a seeder's weight, and read five fixes.

| Tried | Result |
| --- | --- |
| A deep thread after a hand-over, with a large ring, synchronized methods and a long loop | Right answers on JDK 21 and on conda-forge's three builds of JDK 25. So were six deep virtual threads, on JDK 21 and one of those builds. |
| H2 in a thread that is always deep | Nothing is handed over, so nothing stalls. |
| H2 in a thread that first goes deep after a hand-over | It waits for C2 at each method. Its first query took 5.7 and 5.8 s on a busy machine, and 1 ms without the depth check. Its first 15,111 took 14 and 17 s, against 10 s. Not fixed: a limit of half the doubled stack should spare it, but leaves a recursion no margin. |
| The gauges and the weight, for a seeder that is idle, profiling, finished or revoked, for a warm instance, and after bad requests | As the manual says, from the first sample on, about a second after the start. A script stood in for HAProxy. |
| Variables that keep no sources in `Flow`, by reading | No private value gets out. Only `ALOAD` can read such a variable, and `Flow` looks only at operands. |
| The bound on an heir's wait | It loaded two classes of the JDK's on our thread, by `List.reversed`. Fixed, with no test. Its own unit test fails without the bound. |
| A compile that stays given up | Its unit test fails without the wait. |
| The end of a half-made state, and unreported lack of memory in a descriptor's classes, by reading | No mistake found. |
