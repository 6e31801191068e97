# The JVM that read `--counter` got the service killed

**Found by** a model tester, at 160ad050.

**How it showed.** In a real control group of 264 MiB, plain `java` took 225 MiB, and a measured instance 242. With `--counter` the kernel killed that instance after 7 s.

**Cause.** Each report started a child JVM in the service's group, and a seeder with `--requests` kept one running. That kept the JDK's HTTP and TLS out of the service, for which they read settings once.

**Fix.** The child is gone. `client/Page` reads the page through the agent's own sockets, one line at a time, and `Sample` parses a line without regular expressions or the JDK's parser of doubles. Asking for room before each child would have left tight pods unmeasured, and would not have helped under a limit that cannot be seen.

**Test.** `faults/seeding/counter-outgrows-the-container` and `RequestCounterTest`. `faults/agent/agent-threads-start-jdk-classes` now also has a seeder that reads a page.

**Cost.** A counter with `https` can no longer be read, since TLS would start the service's security providers. The service starts all the same, and its log says so.
