# Review of the agent's heap, names, classes and exit

A model that wrote none of these changes read their main parts, and ran the real launcher against plain `java`.

## What was tried

- A program printed each limit of its memory under 24 sets of options, with G1 and the serial and parallel collectors. They had heaps from 8 MB to 40 GB, given base addresses, large regions,
  a debugger and `-Xint`. One heap was also tried with ZGC, with Shenandoah and on conda-forge's JDK.
- Twelve seeders ended by a return, `System.exit` or an exception, while six threads took thread dumps and started threads. All ended with the right output and status.

| Finding | Outcome |
| --- | --- |
| With the parallel collector, the default limit of direct buffers was up to 8 MB too low. A buffer that plain `java` and the last release gave was refused. | Mended. All 72 runs now agree with plain `java`. |
| `-XX:HeapBaseMinAddress=32g` got another encoding of references. | Mended |

## Changed tests

| Test | Verdict |
| --- | --- |
| `seeder-dies-under-systemd-filter`, `conda-jdk25-cannot-seed` | Only added to. On the last release the first one's seeder dies of `SIGSYS`, and the second fails. |
| `added-heap-is-hidden`, `agent-brings-jdk-classes-and-names` | New, and both fail on the last release. The first missed the finding above, since it tried only a buffer over the limit. |
| `LateSettingsIT` | As strict. The changed line only shows that the log reaches the cipher. |
| `WorldTest` | As strict. Its names now find literals, which stay alive. |
