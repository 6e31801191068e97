# Review of `prepare` in Java, and of fixes to AOT caches, starts and fingerprints

A model wrote this. It covers 9b458421, 4f8395d7, c240a1ca and 0f63a4a0.

## Are the changed tests as strict as before?

The verdicts come from reading the diffs. No fix was taken out to see a test fail. 9b458421 and 4f8395d7 changed no old test.

| Test | Verdict |
| --- | --- |
| `aot-changes-a-linked-modules-code-source` | The same comparison, with a **looser control**. |
| `aot-misses-other-changes-by-main` | As strict for the class path. The same comparison for the module path, with a **looser control**. |
| `aot-drops-a-modules-package-annotations` | Slightly stricter: a refused cache no longer passes. |
| `DeletionsTest` | Stricter: two new tests, and no old assertion has changed. |

The two controls had to change, since a cache now holds no class of the module path. But `used_cache_for_the_jdk` does not show that the cache was used.
It looks for `Object source: shared objects file`, which plain java prints too, from the JDK's own archive. So a launcher that silently left the cache out would pass.
It should look for a class that the JDK's archive lacks. By hand, `java.lang.management.ManagementFactory` came from the cache with `--aot`, and from `jrt:` without.
It also overlooks the agent's line "going on without the AOT cache".

The control now looks for the JVM's line that it opened the cache.

## Finds

- `aot/aot-under-zgc-prints-errors`. 5a990681 prints the same errors.
- Seen once, with no case: SIGQUIT now makes `prepare` print a thread dump and go on. At 5a990681 it ended with 131.

## What held, at 32bb5175

- `prepare` acts as at 5a990681 with piped or closed standard streams, SIGTERM, SIGHUP, and a folder with a space and an accent.
- It takes collectors from each of the JVM's three variables.
- Starts with a cache gave plain java's properties, arguments, code source and log formats, with a module path and with options for modules.
  The exception was `java.vm.compressedOopsMode`, once, under the parallel collector with no heap size. That was not traced.

## Not run

`--fetch`, a seeder's cache, linked runtimes, the unpacked archive, private options, signed jars, wildcards, drafts, edited options files, keyless starts, probes, the chart, and all of 0f63a4a0.

One lead from reading: `Deletions` now passes over every class with `$$` in its name, also a real class file such as Scala's `Fee$$anon$1`.
