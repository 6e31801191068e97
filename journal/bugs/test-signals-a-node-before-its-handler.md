# A test could signal a node before it had its handler

**Found by** reading `ProcessTest`. No run is known to have failed by it.

**Cause.** The test sent SIGTERM once the log said `ready`, and expected status 0. The replica's thread writes that line, and the main thread adds the shutdown hook at about the same time. A signal before that gives 143, and loses nothing.

**Fix.** The test also waits for the word that the main thread prints after the hook.

Another of its tests failed each time on a machine with only loopback, where Netty warns that it has no hardware address. The test now gives it one.
