# Looking up host names

Two faults had one cause. After a rolling restart with new addresses the cache was away for 31 s, because the JVM remembers a name for 30 s.
And with a hanging lookup an instance exited 540 ms late, of which only 200 were the flush: at exit HotSpot waits about 310 ms for any
thread that is in native code, a daemon too, and nothing can end a call of `getaddrinfo`. The client runs inside other people's JVMs, so
`networkaddress.cache.ttl` is not ours to set.

| Option | Result |
| --- | --- |
| Vary the name's capitals. The JVM's cache minds case and DNS does not. | Built, in cf7a747. Its test failed: the JDK's reader of `jdk.net.hosts.file` minds case too. A short name has few spellings, and the exit stays late. |
| Run `getent` | Not built. It can be killed, but not every image has it, and a service's JVM should not start processes. |
| The JDK's JNDI provider, or a DNS library | Not built. The first knows neither the hosts file nor the search list, and either is loaded on every start. |
| **Read the hosts file, and ask the name servers over UDP** | Chosen. About 300 lines. Closing the socket ends a lookup. |

A wrong answer can only keep the cache away, as everything that a node says is authenticated. Names that neither source knows (mDNS, a
VPN's resolver) still go to the JVM, with both of its faults. A hosts "file" that is a pipe counts as empty, so the lab's old way to hang a
lookup no longer hangs one; a silent name server was added in its place, and the old case kept.

The same wait made exits late with no lookup at all: a long poll is read on the follower's own thread, and `close` did not reach
its socket. Now it closes every one. With the node paused just before the exit, seven runs took 291 to 391 ms, and now take 171 to 179.

The flush gives a silent cache 160 ms, and none at all if every node has been silent since the start. `replay`, from the end of its input to its
exit, median and worst of seven on one core of a loaded machine, in ms:

| | A run of 0.14 s: 0.1.0 | Now | A run of 0.45 s: 0.1.0 | Now |
| --- | --- | --- | --- | --- |
| No cache | 1, 1 | 1, 1 | 9, 18 | 7, 10 |
| A silent node | 241, 247 | 177, 201 | 220, 223 | 15, 23 |
| A hanging lookup (0.1.0: a pipe; now: a silent server) | 533, 543 | 172, 178 | 537, 544 | 12, 23 |
