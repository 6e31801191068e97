# Starting ahead of OpenTelemetry's agent

**Problem.** Quotes beside that agent lost 24 s on one core, and we had blamed its woven methods. CPU time by thread showed that our threads did not exist for the first 11.3 s of a start that lost 21.7.
Beside any other agent ours [waited for its `premain`](bugs/later-agent-misses-jdk-classes.md), and this one's is half of the boot. C2 took 4.3 s of it and C1 1.7.
C2's own code then kept 733 entries out for good.

| Option | Verdict |
| --- | --- |
| Start ahead of every agent | One that weaves only at loading would miss the JDK's classes that we load. |
| Start ahead of each whose manifest says that it can retransform | That it can does not say that it does. |
| Start when it has added its transformer | It may add another, and this one adds its own late. |
| **Start ahead of the one agent that we have compared** | Chosen. `instance/Retransformers` knows it by its manifest. We wait as before if it may have extensions, or if there is a third agent. |

**The comparison.** With `otel.javaagent.debug`, version 2.34.0 logs each class that it transforms: 242 up to the end of Spring's refresh under plain `java`. Our first try had 241.
Our shutdown hook had loaded `ApplicationShutdownHooks$1`, a `Runnable` to which that agent can add its field only at loading. So the hook still waits, and the two lists are the same.

**Result.** In [alternating starts](shortening-a-start.md) on one core, the first answer came after 15.0 s in place of 20.6.

**Costs.** That agent's pass over the loaded classes meets about 390 of ours in place of 22. It cannot read them, changes none, and says so only in its debugging log. Its two redefinitions discard about 390 installs.

**Left.** An agent that `JAVA_TOOL_OPTIONS` names starts before anything on the command line, so its `premain` still runs without shared code.
