# Code across archives, and huge pages

Reviewed by a model that wrote none of it: [shared code beside archives](../across-archives.md), [huge pages](../huge-pages.md), and the tests that they changed.

## Found

**Huge pages killed pods that fit under plain `java`.** A thread touches only the start of its buffer in the heap, and a large array only a part of its last region. With huge pages, the rest becomes resident too. Each row ran with G1 in a real control group, whose parent had a limit of 1 GiB. The first three also passed with `-XX:-UseTransparentHugePages`. The figures are anonymous MB.

| Service | Plain `java` | The first rule | Now |
| --- | --- | --- | --- |
| `-Xmx600m`, 580 MB of direct buffers, 560 arrays of 540 KB | 924 | Killed | 928, small pages |
| The same with 650 MB and 400 arrays | 900 | Killed, twice | 905, small pages |
| Five JVMs with `-Xms512m -Xmx512m` and 1,000 threads, 0.7 s apart | 73 to 83 each | 206 to 247 each, and one killed | 78 to 89 each, small pages |
| Eight such JVMs with 256 MB, at once | 82 to 93 each | | **Three killed** |

The limit must now also hold what the JVM allows its direct buffers, beside what the group holds already. That costs the flag to a heap of over 300 MB in 1 GiB, and to any of half its limit or more, unless `-XX:MaxDirectMemorySize` is given. `deploy/service.Dockerfile` is among those. The last row stays [open](../../docs/known-issues.md#losses-and-crashes), and so does memory of native libraries: no rule at the launch can know either. Only collapsing what is resident anyway would close the whole kind.

