# What is missing

[The README](../README.md#known-issues) lists the open bugs, each with a script and a file in [`bugs/`](bugs) that says what was tried. This is the rest, for whoever goes on.

**More bugs.** Every group of model testers has found new ones, several in an hour, and some were made by fixes. Most lay in three places:

- `await` guesses from CPU time and input whether a seeder has served. Each rule that shut out one idle program has let in another, or shut out a real server. A signal from the service would settle it.
- The fingerprint and `--aot` must know every way in which a JVM finds its classes.
- A seeder and the agent live inside the service's JVM, on its heap and among its threads.

**Speed.** The fixes [cost](cost-of-the-fixes.md) 3 to 10 points of steady speed, so a warm instance stays about a tenth slower than plain `java`. Most of that came with the commit after which shared code loads the JDK's finals,
but that change was not timed alone. Nothing hands a slow method back to the local C2. No sample reaches [the goal](../docs/figures.md#goals) of 15 times less lost capacity.

**Figures.** Only the serial collector on one core was timed after the fixes, with one seeder for each service. G1, `--aot`, latency, memory, a seeder's own loss and the hour under load are from before them.
With G1, resident memory was 131 and 138% on two samples, and we did not find out why.

**The deploy.** No rollout of 800 stock JVMs has run; the largest had 16. The images, the pods and the systemd unit have run only as commands in namespaces. This release's cluster was tested on one machine.
Seeders do not learn what the fleet's traffic lacks.

**Proof.** [The review](hotspot-review.md#unproven) lists what is unproven on the stock JVM. Intel processors have run only under emulation.
