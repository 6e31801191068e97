# A review of the AOT cache on the JDK's archive

By a model that wrote none of it, at 9d415dc2. It read af383076 and how an instance follows its AOT cache, and ran small services and shop on Temurin 25.0.3, on a busy machine.

## What broke

| Case in `faults/aot` | Came with af383076 |
| --- | --- |
| `aot-prints-errors-into-the-services-log` | For the options about modules, but not for ZGC |
| `aot-crashes-beside-an-unused-module` | Yes |
| `percent-in-the-aot-folder-fails-prepare` | Yes |
| `piped-key-uses-a-revoked-cache` | It is a gap in that fix |
| `aot-gives-no-lambdas-beside-the-agent` | No |
| `aot-maker-runs-an-interfaces-initializer` | No; it now takes a JDK without a fitting archive |
| `aot-stops-a-service-with-its-own-file-system` | No |

## The changed tests

| Test | Verdict |
| --- | --- |
| `used_cache_for_the_jdk` in `faults/lib/launcher/aot.sh` | Stricter: a class must come from our file, where that only had to be opened. But no earlier release can meet it, so its three cases exit with 2 at 5f382f87 and 5a990681. It should take the old sign too. |
| `start-without-a-fetch-uses-a-revoked-cache` | Weaker: one right start in 20 passes. The manual admits the 100 ms, and an open case shows them. It still fails at 5f382f87 and 5a990681. It would miss a launcher that mostly gives up too early. |
| `AotIT` | Unchanged, but it proves less. For a module path, its only sign that the JVM took the file was the lack of "[error]", which the launcher now silences. It should look for "(top)". |

## What held

- A probe printed the same properties, modules, code sources and options as on plain `java`, and the file was used. That was with G1, ZGC and Shenandoah, compact headers at 40 GB, a module path, a signed jar, an incubator module, previews and a runtime from `jlink`.
- One file served 13 other sets of options that may differ, among them the serial and the parallel collector.
- `Preload` ran no initializer of the service's, and none of its providers of loggers, security, URLs or charsets.
- A seeder published a file, and an instance that fetched it got both classes and shared code, with G1, the serial and the parallel collector.
- Shop started and logged as on plain `java`, both extracted and as a fat jar.
- A node of 5a990681 carries the file, and counts no bad request for the new question. Each release does without the other's file, though it says that there is none.
- A node that refuses connections costs a start no wait.

## Leads

- With a silent node and a fetched file, `main` began 219 and 195 ms after plain `java`'s, in two medians of 21. With a file from `prepare` that was 124 and 107 ms. The cores were shared, so this needs a quiet machine. The launcher could ask while it sums the files.
- Each start with the file now builds the module graph anew, as the maker has a module path. A tiny service still started sooner than with the old file.
- With C1 alone, shop makes 415 classes of lambdas anew, and 23 at 5f382f87. A probe's lambdas in nested classes were not in the file.
- The first answer decides whether a file is revoked, so a node that is behind may outvote the others.
- The launcher tries a name's addresses one by one, so a silent first one uses up the 100 ms.
- Not tried: other agents, names that do not resolve, SIGQUIT, how `revoke` counts the users of a file, and JDK 21.
