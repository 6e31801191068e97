# A seeder that had ended kept its ports

**Found by** a model that read the manual, which stated it as a limit.

**How it showed.** While a seeder compiled and saved after its service's exit, a successor could not bind the service's ports, and callers hung. That took up to 6 s after a signal, and up to 140 s otherwise. It matters where a successor does not wait for the process's end, as when a service restarts itself.

**Cause.** The exit suspends the service's threads, and left their descriptors open.

**Fix.** Once the threads stand still, `wire/Ports` puts a silent socket in the place of each TCP listener, of each connection that came in there, and of each UDP socket that waits at a port. A thread that is blocked in `accept` or `poll` keeps the old socket alive, so each thread then gets SIGXFSZ, which the JVM catches only to ignore it.

- `shutdown` would need no signal, but would also end a listener that systemd or a child shares.
- `/dev/null` in the socket's place would give a native thread errors, and it might abort with another status.

**Test.** `faults/seeder/ended-seeder-keeps-its-ports`, in which all four checks failed before.

**Cost.** A few system calls for each descriptor, after the service has stopped. `--metrics` no longer answers during that part of a seeder's exit.

[Its file locks](ended-seeder-keeps-its-locks.md) came later.
