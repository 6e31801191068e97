# A record of 5f382f87

A model that wrote none of the code ran real nodes and relays under overlapping faults, with a checker of its own. That caught 12 of 12 doctored records. Clients and candidates were the library, not launched JVMs.

| Nodes | Seconds | Faults | Saved | Seeders chosen | Longest wait, s | Not audited |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 30 | 0 | 3,842 | 90 | 2.0 | |
| 3 | 2,580 | 495 | 20,100 | 458 | 3.8 | 831 |
| 3 | 240 | 84 | 1,652 | 121 | 3.5 | |
| 5 | 240 | 49 | 2,415 | 158 | 7.4 | 352 |
| 3 | 240 | 43 | 4,025 | 363 | 5.1 | 477 |
| 3 | 240 | 42 | 12,787 | 404 | 3.5 | 1,828 |
| 3 | 240 | 69 | 10,854 | 188 | 4.2 | |
| 5 | 190 | 63 | 5,570 | 140 | 3.9 | |
| 3 | 240 | 33 | 10,891 | 193 | 2.5 | |

The tester stopped one more run at its start.

- No entry was seen lost or revived. The last audit was refused for some, apparently because the load had left their builds revoked. None was refused once the load lifted them.
- **No run shows that the 2 s hold.** Each run with faults kept its three cores 94 to 99% busy.
- At most four seeders ran at once, and no build was falsely called seeded.
- The sixth run found that [a retire revives a lifted revocation](../bugs/retire-revives-a-lifted-revocation.md).
- In the long run, the nodes' threads, descriptors and live heap levelled off.

It checked B2, B6, B10, C2 to C4, C7, C9, C12, C26, C30, C32, O9, O11, O24, O25, O27, D1 and D3. It checked in part B5, B7, C1, C5, C6, C11, C15, C18, C19, C21, C24, C28, C29, C31, C33, C34, C36, C37, D4, D5, O10, O15 and O16, and no other promise.

## Leads

- 17 of 42 reported lacks opened no round in the fifth run.
- Just after a late revocation, one status showed the next epoch as not revoked, for 0.4 s.
- A partitioned node was still ready after about 5 s, once, at the worst overload.
- One node's resident memory rose from 335 to 523 MB in the last sample. The relay's heap was still growing, within its budget.
- A client warned that "only a cluster of 5 answers at the cache's 5 addresses".

## The other two testers of that commit

Both were models too, and their finds have their own files.

- **Stores.** Those of all five releases were upgraded and rolled back, 5a990681's under load. A key's rotation through a relay, mending under load and a restored backup held. Old stores with profiles or embedders' notes were not tried. By reading, a rotation loses stored profiles, and a 17th name can hide a twin from `revoke`.
- **Programs.** All samples, H2, Derby, Lucene, Rhino, Jython, JRuby, Groovy, scalac and Commons Compress gave plain `java`'s answers with shared code installed, each under one collector. Clojure and BouncyCastle did with `OmitStackTraceInFastThrow` off. OpenTelemetry and a chain of eight heirs held. `-XX:-Inline` cannot seed, and the message blames the JDK.
