# A client that the service cannot see

The agent fetched its pack with `java.net` and the security providers. Both read their settings once, so whatever `main` set a moment later was
lost: a TLS restriction, `preferIPv4Stack`, a hosts file. A provider that the service added was asked for our ciphers. And on one core, all of
it was paid for before the agent knew whether any node was there.

All figures are CPU time on one core unless they say otherwise, with Temurin 25.0.3. The machine had a load of 35 to 85 on 32 cores, and the same
run differed by up to a third within minutes. So compare only within a row.

## Options

| Option | Result |
| --- | --- |
| Wait until the service has configured the JDK | Not built. No moment is known to be late enough, and the pack is needed first. |
| A sidecar process that fetches and unseals | Measured as a second JVM that runs today's client with a small heap: 0.40 s and 51 MB resident for an empty pack, 1.14 s and 74 MB for 40 MB. That is on the service's core and in its container's memory limit. It needs a channel and supervision too, and the agent could not use `ProcessBuilder` to start it. |
| `java.lang.foreign` for the system calls | Not built; see `Native`. |
| The providers' engines, driven by reflection | Built (`Engines`), and kept only for processors without the instructions. It is the same Java code as the providers', so it waits for C2 as they do. |
| **System calls, and the VM's own AES, GHASH and SHA-256 stubs** | Chosen. `Crypto` and `Sockets` are the seams; the JDK stays the default for nodes, commands and the small runtime. |

The stubs are only the inner loops. GCM's tag and SHA-256's padding are put together in Java, the round keys come from the JDK's `AESCrypt`, and
X25519 is the JDK's `XECOperations`. The tests hold both against published vectors, and against the providers for 1,284 lengths. This machine has the
SHA extensions and AVX-512, so 542 lengths were also compared under `qemu-x86_64 -cpu` with Haswell (the AVX2 stub for SHA-256), Westmere (AES stubs only) and
qemu64 (none). All matched.

## What each change gains

| | Before | After |
| --- | --- | --- |
| Decrypting and hashing 16 MB in a cold JVM, in segments of 160 kB; median of five | 207 ms | 23 ms |
| A cold client up to an empty pack; median of seven | 165 ms | 84 ms |
| The same with a reader's key | 211 ms | 91 ms |
| The same with a pack of 40 MB raw and 18.5 MB on the wire | 761 ms | 386 ms |
| Of that, the JIT | 298 ms | 76 ms |
| So for each raw MB | 14.9 ms | 7.6 ms |
| Wall time from `Runtime.halt` to the exit, with a silent cache | 320 ms | 10 ms |
| Starting the instance by a method with `premain`'s own parameters; a tiny service's whole CPU, median of 41 | 184 ms | 164 ms |

The pack was 5,120 pieces of `libjvm.so`. The system's zlib inflates such data in 4.4 ms a MB, which is the floor while the format is deflate.
Unsealing is 0.7 ms for each raw MB, and 1.1 ms is the JIT: C1 still compiles about a hundred small methods. The download allocates 4 MB of heap
where it took 90. Opening each frame in place in one buffer saves twice the bytes on the wire, and the rest of that gain is `Keeper`'s.

The JDK's way costs the same as before the seams: 229 and 231 ms for a pack of 10 MB on JDK 17, with the small runtime's options and a class-data archive.

## A cache that is away

`SignOfLife` asks for `/live`, one node at first and another every 30 ms. Until one answers, the agent reads no key, hashes nothing and opens no
VM table but the one that calling C needs. Any HTTP status but 5xx counts, so a server that answers with HTTP and then fails makes an instance pay for its whole start.

`samples/payments` up to its first answer and exit, with three bad addresses, through the launcher without JVMCI's options. Medians of 102 interleaved runs:

| | Whole process | Our threads until the answer | Their worst run |
| --- | --- | --- | --- |
| Plain `java`, twice | 2,174 and 2,139 ms | | |
| Refused, before (with `-javaagent` and JVMCI) | 2,383 ms | 149 ms | 228 ms |
| Refused | 2,219 ms | 26 ms | 40 ms |
| Accepts and stays silent | 2,199 ms | 19 ms | 35 ms |
| Never completes the handshake | 2,234 ms | 18 ms | 27 ms |

The p99 of the wall time could not be told on this machine: plain `java` differed from itself by 5 s there. For a service that does nothing, the median delay
was 70 to 78 ms. An agent with an empty `premain` costs 28 of them, and the launcher about 12. With JVMCI gone and a load of 75, 100 runs of that
service were 100 to 107 ms late at the median, and 270 to 312 ms at the p99; plain `java` was 42 ms behind itself there. So neither the 200 ms at the p99 nor
the target of 50 ms has been shown.

## Surprises

- **The log of `class+init` found more than reading did.** `System.getenv` starts `ProcessImpl`, which reads `jdk.lang.Process.launchMechanism`.
  `Files.readAllBytes` loads libnet. `Path.of` reads which file system is the default. `%d` in `explain` fixed the locale providers,
  and a sort of objects reads `useLegacyMergeSort`. `LateSettingsIT` now holds that log against a list. It asks
  only about classes whose files could read a setting, or the list would change with every new collection that the agent uses.
- **Some settings are read for any agent,** because the JDK opens its jar: `java.security.debug` and five about jars, files and threads. A service that
  is itself in a jar has them read before `main` under plain `java` too. X25519 was first a ladder of ours on the JDK's field arithmetic, to avoid
  `java.security.debug`. That gained nothing, and it was dropped unreleased.
- **Reflection is dear in a cold JVM.** Each new shape of call generates five to eight classes. So the key schedule is called through JNI.
- **A thread in native code holds up the exit for 300 ms,** and `getaddrinfo` cannot be ended. `Linux.callAsleep` marks the thread as blocked for the
  call, as `Thread.sleep` does.
