# What is missing

[The known issues](../docs/known-issues.md) list the open bugs, each with a script. This is the rest, for whoever goes on.

**More bugs.** Every group of model testers has found new ones. Each of the latest redesigns had [one reviewer](reviews), for about half an hour. The agent still lives inside the service's JVM, and loads
some of the JDK's classes there. The launcher is 1,600 lines of C, and makes its decisions there, since a start cannot afford a second JVM.

**Speed.** A warm instance of payments runs at 85% of plain `java`'s speed. The fixes [cost](cost-of-the-fixes.md) 3 to 10 points, and the redesigns [three more](cost-of-the-redesigns.md), mostly for a cause that we have not found.
Nothing hands a slow method back to the local C2. No sample reaches [the goal](../docs/figures.md#goals) of 15 times less lost capacity. Three leads:

- Hot methods with [large frames](stack-depth.md) are refused. In payments and documents each was under twice the interpreter's, so stacks of twice the size might let all be shared.
- If the getter of a private handle is compiled first, the handle is hidden, and its users are shared without folding it. That makes some seeders of payments differ from others.
- Every start [hashes its roots](roots.md), which takes 80 to 140 ms more CPU time for the Spring Boot sample. `prepare` does not do that ahead.

**The small runtime** starts [9 to 14% slower](linking.md) than at ad5bf258 unless its build is prepared. That is the price of missing a class where `java` does. Verifying every class would also close
its last open case, for 244 ms a start.

**Figures.** Only payments, with the serial collector on one core, was timed after the redesigns. G1, `--aot`, latency, memory, a seeder's own loss, a bad cache's delay and the hour under load are older.
With G1, resident memory was 131 and 138% on two samples, and we did not find out why.

**The deploy.** No rollout of 800 stock JVMs has run; the largest had 16. There is no Helm chart or dashboard. The images, the pods and the systemd unit have run only as commands in namespaces. This release's cluster was tested on one machine.
Seeders do not learn what the fleet's traffic lacks.

**Tests.** Cases share the programs that were exact copies, but several near copies remain, such as `Chain.java` in `faults/stack`.

**Proof.** [The review](hotspot-review.md#unproven) lists what is unproven on the stock JVM. Intel processors have run only under emulation.
