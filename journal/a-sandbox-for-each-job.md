# A sandbox for each job

**Problem.** A run has about a thousand jobs, so a failure that comes once in 20,000 fails one run in twenty. Jobs shared the machine's ports, process ids and `/tmp`. Nodes left by a stopped run held a slot's ports, a trap signalled an id that had come round again, and the ports allowed only 40 jobs at once. A node that was not ready in 60 s left one line, which could not tell a hang from a slow machine.

| Option | Result |
| --- | --- |
| **Namespaces for the network, process ids and mounts, with a folder as `/tmp`** | Chosen. Of the 104 cases that use namespaces, debuggers, names or downloads, all but one gave their usual verdict at the first try. That one counts a thread's sleeps, and ran at a low priority on an overloaded machine. |
| A list of the cases that may use the machine's network | Not built: each new download would need a line. Only Maven needs the network, so a `mvn` on the job's `PATH` steps out to it. |
| A control group with a weight for each job | Not built. Each job has its own session, and with `sched_autogroup_enabled` Linux already gives sessions equal shares. |

The first process of a job reaps all its orphans, so their CPU time counts and none survives. At the job's limit it has each JVM print its threads. Waits that only set up a case now last until that limit in two of the rigs.

**Wrong guesses.**

- We raised the lab's one limit for waits from 30 to 300 s, as if it only told hangs. A second model found that the tests of a prompt exit relied on it, and those have 30 s again.
- We expected the commands and `javac` to be a large part of the CPU time. In a minute's sample of running cases they were 6% and 8%, and JVMs with the agent 46%. So neither got an archive of classes. A later sample of 24 light cases had 14% in `javac`, 4% in commands and over 30% in nodes. With C1 alone `javac` takes 0.9 to 1.0 s of CPU time in place of 1.5 on one small file, and 2.2 in place of 3.9 on the cluster's clients, so the rigs now give it that. An archive of classes took a node's start only from 0.73 to 0.64 s.

**Cost.** Without root, jobs stay on the machine's network, and so run one at a time.

**The goal of 20 minutes is missed.** The first full run took 33.5 minutes for 1,277 jobs and 663 core-minutes, partly beside other work. Maven took 132 of those, `cluster` 124, and the new areas on JDK 21 took 77. Only less work can help, as by moving the protocol's cases into the simulation.
