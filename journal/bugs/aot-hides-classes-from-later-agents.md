# With an AOT cache, an agent that main attaches missed classes

**Found by** a model, while fixing the case of `-javaagent`.

**Showed as.** A transformer that `main` attached never saw a class that plain `java` loads later.

**Cause.** The same as [for other agents](aot-hides-classes-from-agents.md), but no option shows this one.

**Fix.** The cache is made with `-XX:-AOTClassLinking`, so a class is loaded when the service asks for it.

**Cost.** The cache saves less of a start. Not measured yet.

**Test.** `faults/aot/aot-hides-classes-from-later-agents`.
