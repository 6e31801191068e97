# The service read the agent's manifest for its own

**Found by** a model tester, on [the agent's boot path](jar-properties-set-in-main.md).

**Showed as.** With an entry of the class path below a loop of links, `getResource("/META-INF/MANIFEST.MF")` gave the agent's.

**Cause.** The JDK drops such an entry. `ClassPath` undid nothing unless the path had exactly one more entry than was given.

**Fix.** Our jar always leaves the boot loader's resources, and a shorter class path is rewound too.

**Cost.** None.

**Test.** `faults/agent/agents-manifest-hides-the-services`.
