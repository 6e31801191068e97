# The record was late once its clients shared the cores

**Found by** a model, in `faults/lib/cluster/run.sh ./fleetwarm 5 302 new_members`.

**Showed as.** Feeds took up to 3.2 s on 16 cores and 10.7 s on six, and boots four times as long as at 5a990681. It looked like a regression.

**Cause.** The rig had changed. At 5a990681 its clients had two cores of their own. Without those, that release was as late: 4.0 s against 4.4 s, on eight cores. The rig gave each process a session, and Linux divides cores by session (`sched_autogroup_enabled`). So the JVM with hundreds of clients weighed as much as each of 25 proxies. A JVM starts one thread at a time and waits for it to run. `Thread.start` took up to 4.1 s there.

**The new check.** The record itself is unchanged, and [stays open](record-with-starved-clients-is-late.md). In a second form, with `ONE_SESSION=1`, the nodes and the clients share a session, so that each thread weighs the same. Cores, load, seed and limits are unchanged. The control keeps sessions of its own, so it excuses no more than before. On eight cores, all busy, the worst feed then took 2.1 s.

**What stays.** Half of those threads ask the nodes which cluster they are of. A client does that at its start only if its addresses are not the members' names, as behind these proxies.

A run of all 25 faults on eight cores, partly beside a build, had no loss and no wrong answer in 110,238 saves and 967,554 fetches. Its feeds took up to 3.4 s, nearly all of them in boots.

**Cost.** None.

**Test.** `faults/deadlines/record-misses-the-deadlines`. `FaultsIT` runs beside other jobs, and so keeps `--no-deadlines`. Its five steps kept the deadlines in one run alone: 0.12 s for a fetch, and 0.87 s for the feed.

**Restored.** The second form was an easier test, and `ONE_SESSION` is gone. With a session for each process, on 32 quiet Intel cores, the case passed three runs of three, whose worst feeds took 0.94, 1.01 and 1.08 s. `faults/deadlines/labs-record-misses-the-deadlines` holds the steps of `FaultsIT` to the deadlines.
