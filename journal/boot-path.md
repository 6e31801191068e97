# Fetching a pack on a cold JVM

Every start pays for connecting, unsealing, inflating and indexing, on one core, before any of that code is compiled.

Method: a new OpenJDK 17 process pinned to one core of a shared AMD EPYC machine starts a real client against a server on loopback,
which sends the synthetic pack (3.26 MB, 31 segments). Times are from the client's start, as medians of nine alternating runs. The
machine's speed drifted between the two groups.

| | First segment (ms) | Whole pack (ms) |
| --- | --- | --- |
| No class-data archive | 195 | 408 |
| With one | 116 | 305 |
| With one, and C1 only | 98 | 278 |

| With an archive | First segment (ms) | Whole pack (ms) |
| --- | --- | --- |
| Nothing else | 129 | 345 |
| SunJCE as the second security provider | 98 | 337 |
| Also thresholds x 0.001 for two methods | 95 | 219 |
| Thresholds x 0.0001 | 60 | 151 |
| Thresholds x 0.0001, and compiling them blocks | 66 | 159 |

## Where it went

**AES-GCM never reached AES-NI.** 3.3 MB took 150 to 190 ms. I expected that once C2 had compiled the cipher's loops they would be
fast. But the intrinsics replace `CounterMode.implCrypt` and `GHASH.processBlocks` only in a *caller* that C2 has compiled, and the callers
run once or twice a frame, so 31 frames never make them hot. The JVM instead compiled the Java loops, twice over, and they settled
at 50 MB/s. Lowering the thresholds of the two callers, `CounterMode.crypt` and `GHASH.update`, has them compiled during the first request.

Feeding the cipher small pieces to raise the call counts was not tried: the slow loops would run for the first thousands of calls.

**Blocking matters only in a real instance.** Alone, a background compile is as good. In an instance of full Lanternpay C2 has a queue.
The pack (1.1 MB) arrived after 287-419 ms with blocking compiles, 526-603 ms with background ones and 356-538 ms with no flags at all
(four alternating runs, the guest busy on the same core, a loaded machine). So the low thresholds alone gain nothing there.

Nodes had the same fault: a profile 20 s into a load of publishes still showed the Java loops. They get the thresholds but do not
block, since an event loop must not wait for the compiler.

**`Cipher.getInstance` took 63-75 ms.** It walks the providers in order, and SunEC, which comes before SunJCE, parses its table of curves.
The instance's security properties put SunJCE second. What remains is the JCE policy files, about 15 ms.

## A slow client is not a silent node

A client asks a second node after 100 ms of silence. On a busy core, or in a herd, the client's own delays are longer than that, and
asking again makes both sides slower. So silence is judged by the socket's timeout on the thread that reads, and bytes that have arrived
are read even after a deadline. A node that was asked first stays in the race.

That was not enough. The thread that waits for the race still gave up by its own clock, while the others had not yet been given a
core. Now each call keeps its own deadline, which leaves out the start of its thread and the sealing, and the waiting thread keeps
time only for name lookups, which have no timeout. 800 clients on 10 busy cores make 1.4 requests each. (They made 11 to 25 before, but
the lab's proxy was at fault too, so the gain is not all the client's; see [herds](herds.md).)

## Checked against the JDK

- A `SocketTimeoutException` in a read leaves the socket usable; one in `connect` closes it. The race relies on the first, and opens a
  new socket after the second.
- A write has no timeout, and closing the socket ends it. A link aborts a call that is overdue.
- A name lookup can be neither timed out nor interrupted. It holds one thread for each address at most. The JDK remembers a failed
  lookup for 10 s, so a name that begins to resolve is seen that much later.
- A cipher may need a reset after an exception. Every frame begins with `init`, under a nonce that no other frame has.

Read in the source of JDK 25: the Javadoc of `Socket`, `InetAddress` and `Cipher`. That lookups and writes have no timeout is shown by
the API's lack of one, and covered by tests.
