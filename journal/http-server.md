# The HTTP server of `serve`

**Problem.** `serve` is timed from the launch of its process on one core. Whatever the server costs to
start and to warm up is lost capacity that no cache can win back, and whatever it costs for each request caps
full speed. Netty was out from the start (about a second for its first use on a cold JVM).

**Tried.** Both behind the same `Endpoints`, with a handler that echoes its request, so that only the server is measured.

1. The JDK's `HttpServer`, with `TCP_NODELAY` and an executor that runs exchanges on the guest thread
   (`JdkServer`, last in commit 4e0a134). Its dispatcher thread hands every request over to the guest thread.
2. A selector loop on the guest thread itself, with its own request parser (`Server`).

OpenJDK 17, no class-data archive, server pinned to one core of a shared AMD EPYC machine, `wrk -t1 -c16` on other cores.
Median (range) of five alternating runs. The machine was busy with builds, hence the ranges.

| | JDK `HttpServer` | Selector loop |
| --- | --- | --- |
| Launch to first response | 362 ms (290-505) | 114 ms (92-143) |
| Requests in the first second | 2,700 (2,400-5,800) | 41,000 (21,000-66,000) |
| Requests a second, seconds 5 and 6 | 11,600 (8,900-18,500) | 99,000 (73,000-121,000) |

**Chosen.** The selector loop. The JDK's server alone would have used a quarter of the second that a whole warm start
should lose, and was probably still warming up after five seconds. I did not profile it.

**The price.**
- Some 450 lines of HTTP of our own. The parser is strict where request smuggling lives (two lengths, length with
  chunking, space before a colon), and `ServerTest` holds it to its limits.
- `/live`, `/ready` and `/metrics` wait while the guest is in a request or in its initializer. For `/ready` that is the
  right answer. For `/live` it means that a guest in an endless loop gets restarted, which is what an operator wants, but the
  probe's timeout must exceed the slowest request.

A thread for each connection was not built: it has the same handover for each request as option 1.

**A busy guest and the 10 s limit.** A client had 10 s to send a request, by the wall clock, and got one read of 32 KB between other clients' requests.
Beside three clients with requests of 1.5 s, four uploads of 1 MB were all dropped. Stopping the clock while the guest runs would keep a silent
client for ever on a server that is never idle. So a client is excused only the time before a poll that finds it ready. The uploads then
succeeded, but took 48 s, as reading stopped at the first buffer that was not full. Reading until the socket is empty made it 8 s.
