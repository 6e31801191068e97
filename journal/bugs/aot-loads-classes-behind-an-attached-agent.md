# With an AOT cache, an attached agent could miss a class

**Found by** a model, at ad5bf258, after OpenTelemetry's agent failed beside a cache in an experiment.

**Showed as.** An agent that `main` had attached asked `findLoadedClass` while it transformed one class. The class that it asked for then ran without the agent's changes.

**Cause.** For a cached class, `findLoadedClass` does not only look: it loads. The JDK shows no transformer a class that is loaded within a transformer.

**Fix.** While anybody transforms classes, the JVM takes none of the service's from the cache (`OtherAgents`).

**Cost.** A service loses the rest of its cache once an agent attaches. Every start with a cache reads the JVM's symbol table before `main`.

**Test.** `faults/aot/aot-loads-classes-behind-an-attached-agent`.
