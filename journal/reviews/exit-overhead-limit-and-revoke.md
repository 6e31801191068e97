# A seeder's exit, the limit on collections, and `revoke NAME`

This review of three fixes is by a model that wrote none of them. It fixed what it found, and nobody else has read those fixes.

## Found

- [Second tries hid the limit on collections](../bugs/second-try-escapes-the-overhead-limit.md).
- [A stopped virtual thread stalled a seeder's exit](../bugs/virtual-thread-in-line-stalls-the-seeders-exit.md), before the one handshake and after it.
- Beside a node of cd585b2e, [`revoke NAME` missed later builds](../bugs/later-kind-of-processor-escapes-revoke.md), and exited with 0.

## Checked, with no other fault

- Exits on JDK 25 and 21 beside deflaters, contended cleaners, virtual threads, starting threads and held locks of the JDK's. They came after `main`, from `System.exit` and from a virtual thread.
- A slow leak of plain arrays ends with the same error as under plain `java`, with G1 and the parallel collector.
- `revoke NAME` with 20 MB free on each disk holds after all nodes are killed. It spares the earlier release, the same code under another name, other code under that name, and another service's build of the same code and name.
- The program of `thread-monitor-works-on-after-exit`, 19 times each on three busy cores. Its limit is 2,000 ms, which no run came near. It goes by the clock, so a stall of 2 s can still fail it, under plain `java` too.

| Last work after `System.exit` | Median | Worst |
| --- | --- | --- |
| Plain `java` | 140 ms | 360 ms |
| Before the one handshake | 300 ms | 760 ms |
| With it | 120 ms | 320 ms |

The three fixes changed no fault test.

## Not checked

Critical regions of a library other than the JDK's, a debugger at the exit, and `revoke` through a relay.
