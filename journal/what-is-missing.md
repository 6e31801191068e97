# What is missing

[The known issues](../README.md#known-issues) list the open bugs, and [the figures](../docs/figures.md#goals) say which goals are met. This is the rest, for whoever goes on, with the most important first.

**The design against overload has run on one machine only.** [It ends the storms of small nodes](overload.md). The runs in which [35,000 followers kept a cache overloaded](the-cache-at-a-companys-size.md#a-storm-that-feeds-itself) have not been repeated.

**"Seeded" is still inferred** from whoever is seen, and `savings` still compares windows of different times. The known issues have their cases.

**A fleet's steady speed is known only to a point or two,** which on 4,000 cores is more than a rollout saves. Single starts are faster than plain `java` on most samples, but [the rollouts](where-the-time-goes.md#what-a-fleet-of-4000-gains) show neither a gain nor a loss.

- `savings` gave no verdict in the last rollouts. It has few controls, and no gauge for the speed of a host, as the lab has.
- So [the repair](repairing-a-slow-build.md) has worked only in small tests. Nobody has shown twenty sound builds without a false alarm, or `savings` within two points of the lab.
- Parcels in Tomcat is still slower than plain `java`, and in three runs a next release's code was slower than a first one's, which the rollouts neither confirm nor rule out. Nobody has found out why. No service from outside was timed for 0.7.

**Early starts gain nothing.** A seeder [takes twice as long as a plain warm-up](a-seeders-time.md), so the starts beside it compile for themselves, and end with a mixture that is slower than either kind of code. [A patch](an-early-start.md) brings them to about plain `java`'s loss, but no warm instance or deep recursion has met it. To do better, the hot code must exist sooner. Seeders repeat a third of each other's compiles, so divide the hot list first. A pack also counts as whole at the first seeder's heat map, which may be too early.

**A seeded start** loses more than twice its floor on one core. [What is left of the agent](what-is-left-of-the-agent.md) is spread thin. A herd is bound by the nodes' network, and has not run at full size through [relays](relays-and-near-nodes.md).

**A node's costs** are six to eighteen times the goals. [Segments](segments.md) were built, gained 30% at most, and are kept as a patch. The store has never held much more than 6 GB, where the goal is 400.

**Shared code removes few objects,** [so that a full heap drops no frame](bugs/full-heap-drops-a-frame-with-a-removed-object.md). That has not been timed on the kernels, or on outside services.

**The product grew** by about 4,500 lines, where it was to shrink. [Only removing documented features](a-smaller-product.md) would undo that.

**More bugs.** Every group of model testers has found new ones, also in the latest fixes. The last ones found no lost save and no wrong answer. They found bugs in what a name covers, in a seeder's use of `malloc`, in its probe and in [`reseed`](independent-check.md#a-copy-undoes-part-of-a-reseed). [The leads](leads.md) have more.

**The agent** lives inside the service's JVM. Its threads, its classes and its memory can all be noticed there.

**Other JVMs and the deploy.** There is no port to [Arm or other JDKs](porting-to-jdk-21.md#other-jdks), and no real JDK for musl has run. The chart has run on real kubelets only within one machine, and no Grafana has loaded the dashboard. Going back to 0.6 was not part of the last record.

**Tests.**

- The checks take over half an hour on 32 cores. Their CPU time alone comes to 21 minutes, and the cases with deadlines need seven more by themselves. To reach 20, protocol cases must move into the simulation.
- With over a thousand jobs, [a rare race](unsteady-tests.md) can fail a whole run.
- Most known issues have no case, and nobody has checked that every case fails when no shared code runs.
- On JDK 21 the checks leave out the integration tests, and most cases of the launcher and the fingerprint.
- There are still two checkers of records, `lab faults` and `faults/lib/cluster`, and several rigs. The lab's [raises a false alarm](independent-check.md#after-the-last-fix) when a node mends its store in an ambush.
- [The last record](independent-check.md#not-checked) lists the promises that it did not check.
