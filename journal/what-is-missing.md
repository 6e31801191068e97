# What is missing

[The known issues](../README.md#known-issues) list the open bugs, and [the figures](../docs/figures.md#goals) say which goals are met. This is the rest, for whoever goes on, with the most important first.

**The nodes' packets bound a fleet.** [On separate machines](the-cache-at-its-limits.md) the 2 s held through two dark nodes for 23,200 followers, where the goal is 100,000. Only fewer heartbeats would help, and the 2 s leave no room for that. Followers of 160ad050 can still keep full links full.

**A seeder cannot tell traffic from a service's own work.** [The state of a seeding is stored](one-state-of-seeding.md), but [when it is done](when-a-seeder-is-done.md) is still a guess.

**A seeder's process outlives its service,** and [each way in which that shows](a-seeders-exit.md#what-a-suspension-does-not-stop) has needed a mechanism of its own.

**A fleet's steady speed is known only to a point or two,** which on 4,000 cores is more than a rollout saves. Single starts are faster than plain `java` on most samples, but [the rollouts](where-the-time-goes.md#what-a-fleet-of-4000-gains) show neither a gain nor a loss.

- `savings` gave no verdict in the last rollouts. It has few controls, and no gauge for the speed of a host, as the lab has.
- Nobody has shown `savings` within two points of the lab. A slow build is mended only by hand, with `reseed`.
- Parcels in Tomcat is still slower than plain `java`, and in three runs a next release's code was slower than a first one's, which the rollouts neither confirm nor rule out. Nobody has found out why. No service from outside was timed for 0.7.

**A rollout misses its goals.** [Its table](where-the-time-goes.md) has what stands in the way.

**A seeded start** loses more than twice its floor on one core. [What is left of the agent](what-is-left-of-the-agent.md) is spread thin. A herd is bound by the nodes' network, and has not run at full size through [relays](relays-and-near-nodes.md).

**A node's costs** are six to eighteen times the goals. [Segments](segments.md) were built, gained 30% at most, and are kept as a patch. The store has never held much more than 6 GB, where the goal is 400.

**Shared code removes few objects,** [so that a full heap drops no frame](bugs/full-heap-drops-a-frame-with-a-removed-object.md). That has not been timed on outside services.

**The product grew** by about 12,000 lines since 160ad050, where it was to shrink. [Only removing documented features](a-smaller-product.md) would undo that.

**More bugs.** Every group of model testers has found new ones, also in the latest fixes. The last ones found no lost save. They found bugs in what a release's name covers, in a seeder's exit, and in the watch on native libraries. [The leads](leads.md) and [the reviews](reviews) have more.

**The agent** lives inside the service's JVM. Its threads, its classes and its memory can all be noticed there.

**Other JVMs and the deploy.** There is no port to [Arm or other JDKs](porting-to-jdk-21.md#other-jdks), and no real JDK for musl has run. The chart has run on real kubelets only within one machine, and no Grafana has loaded the dashboard. Going back to 0.6 was not part of the last record.

**Tests.**

- The checks take over half an hour on 32 cores. Their CPU time alone comes to 21 minutes, and the cases with deadlines need seven more by themselves. To reach 20, protocol cases must move into the simulation.
- With over a thousand jobs, [a rare race](unsteady-tests.md) can fail a whole run.
- Most known issues have no case, and nobody has checked that every case fails when no shared code runs.
- On JDK 21 the checks leave out the integration tests, and most cases of the launcher and the fingerprint.
- There are still two checkers of records, `lab faults` and `faults/lib/cluster`, and several rigs. The lab's [raises a false alarm](independent-check.md#after-the-last-fix) when a node mends its store in an ambush.
- [The last record](independent-check.md#not-checked) lists the promises that it did not check.
