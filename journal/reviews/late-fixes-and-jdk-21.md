# Review of four late fixes, and of JDK 21

By a model that wrote none of it. It read `MappingWatch`, `AnyThread`, `ArrayReads`, `keepOutOfGrowth` and the change to `start.so`, and ran small services with the real commands. It wrote the two fixes below, which nobody else has read. JDK 21 is conda-forge's 21.0.10.

| Tried | Found |
| --- | --- |
| The access to the C library's pages | Three stayed writable and executable. [Fixed](../bugs/preloaded-library-wraps-mmap.md). |
| A first mapping in a native agent's callback for a collection | The service stood still until the case's alarm at 9 s. [Fixed](../bugs/library-maps-a-file-at-a-bad-moment.md). |
| Netty's transport for `epoll`, on 25 | As plain `java`, and code that claims `NoMappedFile` went in. |
| `-XX:AllocateHeapAt`, on 25 | It runs as plain `java`, and says why. |
| 34 methods that hash, compare, search, copy or encode an array or a builder and then store into it, on both JDKs | Each had shared code, and answered as the interpreter does. |
| On 21, shared frames on virtual threads that yield, are pinned, and use scoped values, string templates, patterns and `sun.misc.Unsafe`. A shared arena that is closed under a reader. | As plain `java`, also with G1 verifying its heap, and beside the flight recorder |
| On 21, an instance with another size of region or of card | It installs nothing. |
| On 21, `UseRTMLocking`, `UseRTMForStackLocks`, the other two modes of locking, and `-RegisterFinalizersAtInit` | As plain `java`, with shared code. With `UseRTMDeopt` the seeder refuses, but blames the JDK and not the option. |
| The cases of the four fixes, on 21 | They pass. |
| The fuzzer, from the seeds 91,000,000 on 25 and 92,000,000 on 21 | 150 programs on each, with no fault |

## The cases that JDK 21 leaves out

- Six of the ten costly ones passed once: `classless-loader-kept-by-looks`, `undeployed-plugin-kept-by-looks`, `listener-works-on-after-exit`, `redefinition-passes-for-a-signal`, and the two of suspended threads.
- `seeder-keeps-undeployed-plugins` fails in its last step, beside an agent that retransforms. Plain `java` 21 keeps all ten plugins there too.
- `full-heap-skips-a-finally` gets no shared code as it stands, since its handler's text is not interned. With that text named, a fresh plain `java` and an instance both skip the `finally`.
- The other three costly ones were not run to their end. Those that need Maven or another user, and the timed one, were not run. So nothing shows on 21 that a page's literals stay private in Tomcat.

**Only read.** The launcher's refusals of an earlier update of 21, and of an installation without it.

**Not checked.** Any later update or other build of 21, shared code for a downcall there, `io_uring`, a host that really refuses such pages, and any timing. A hot plain `java` also got the 34 methods right, so they show only that the fix broke none.
