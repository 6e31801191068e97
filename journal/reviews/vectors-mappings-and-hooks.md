# Review: vectors, mappings and hooks

A model that wrote none of this code wrote this, at 037cb5b8. It covers 88e2b621, 6de3dd5c, 26b27a26 and ad5c896b.

## Finds

- `launcher/plain-start-seeks-a-script-on-the-path` comes from ad5c896b, and passes on 5f382f87.
- `claims/mapped-fault-lacks-the-frames-of-unsafe` is a gap in 88e2b621's fix.

## Changed tests

These were read, and not run.

| Test | Verdict |
| --- | --- |
| The three older `claims/mapped-fault-*` | As strict on outputs, but they accept refused code. `first-mapping-meets-shared-code` demands code. The older refusal beside a handler for `InternalError` is now hidden by the new claim. |
| `claims/nans-keep-their-bits` | As strict on outputs. It demands code for `inChain` in place of `inLoop`, which is the stated cost. |
| `seeder/seeder-works-on-after-its-exit` | About as strict: the second is now a hundred naps. |
| `SafeguardsIT` | As strict on answers. Five probes no longer need a claim, and two new ones cover those kinds of claim. |
| `launcher/processor-without-avx2-gets-a-warning` | Narrower, but fair: the launcher now runs on the emulated processor too. |
| `fleet-stays-cold-without-a-seeding-step` with `fleet.py`, `aot-hides-methods-from-jfr`, `preload-renames-a-scripts-process`, `JvmClaimsTest`, `NativeMemoryTest` | Stricter. |

## What held

- Six ways to fail an allocation in shared code matched plain `java` under all four collectors, with huge and negative lengths, under locks and on a virtual thread. Three scalar floating-point loops got code.
- A batch job with a hook of about 75 s passed `await`.
- Seventeen uses of the JDK gave the right results with `--aot` under four filters of the flight recorder.
- Scripts kept names with a space, an `@`, an umlaut or an emoji, in two locales.
- A fleet that maps a file chose no more seeders in 48 s. An instance rejected 16 of 98 entries, and counted as warm.

## Leads

- With `--aot`, the flight recorder traced `Collectors.averagingDouble`, which plain `java` missed.
- `-XX:StartFlightRecording` with a cache prepared without it puts three of the JVM's error lines on standard output. This was not tried on 5f382f87.
- By the code, the first mapping counts as a redefinition, so lambdas no longer come from an AOT cache.
- Only read: public objects, retransformation, signals, deleted jars and the bits of NaNs.
