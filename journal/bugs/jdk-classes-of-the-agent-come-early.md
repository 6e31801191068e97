# jdk-classes-of-the-agent-come-early (open)

**Found by** a model.

**Shows as.** The agent still loads some of the JDK's plain classes before main, so a transformer that is added later never sees them.

# Some of the JDK's classes still come early



**Class** A. It takes a transformer that is added after `main` has begun, weaves a plain class of the JDK such as `TreeSet`, and does not retransform those that are loaded.

Some of those classes also bring names, such as `getDepth`, and reflection may list a service's method of such a name in another place.



**Cause.** The agent runs on those classes. [The journal](../agents-classes-and-names.md) has what was tried.

**Fix.** None yet.

**Test.** `faults/agent/jdk-classes-of-the-agent-come-early`, which is expected to fail.
