# An attached tool's library made the fleet cold

**Found by** a model tester, on [provisos](../provisos.md).

**Showed as.** A tool wrote its agent's jar and attached it to a seeder. Each instance on a host without the tool's library was then cold.

**Cause.** A tool was known by the manifest of its jar, and only if that had been there at the start. So its library got a proviso.

**Fix.** The seeder asks the VM whether it has begun to start an attached agent.

**Cost.** A service that attaches an agent to itself, or whose jar has a `Launcher-Agent-Class`, gets no provisos from then on. Its seeder still gives up at an undeclared file.

**Test.** `faults/fingerprint/tools-library-makes-the-fleet-cold`, which failed without the fix.
