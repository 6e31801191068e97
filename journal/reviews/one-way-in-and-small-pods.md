# One way in, and small pods

A review by a model that wrote none of it. It covers [one way in](../one-way-in.md), [a seeder's memory](../a-seeders-memory.md), the ageing of shared code and the gauge `warm`.

## Found

- [Redeploys filled the code cache](../bugs/redeploys-fill-the-code-cache.md), since the fix of the ageing. Fixed.
- [The start asked a service's system class loader for a class](../bugs/system-loader-is-asked-for-a-class.md). Fixed.
- A seeder that has stopped for lack of memory keeps up to 60 MiB, which took shop past a limit that plain `java` fits. Not fixed; [the numbers](../a-seeders-memory.md#what-it-costs) are recorded.

## Ran, and found right

- Children of a seeder that copy its options in three ways, through `LD_PRELOAD` and `PATH`. None seeded, wrote the statistics or asked for the port.
- OpenTelemetry's agent, on the command line and in `JAVA_TOOL_OPTIONS`, and the serial, parallel and Z collectors. Shared code ran.
- Shop with `-XX:AOTCache` and with `-XX:SharedArchiveFile`: plain `java`'s answers, and shared code ran. One variant with `aot` in `lab compare`.
- A store in which cd585b2e had saved an AOT cache. That is now `cluster/upgrade-loses-a-stored-aot-cache`.
- Shop in pods of 320 to 640 MiB, also with `-Xms` equal to `-Xmx`. `await` fails with the cause for a seeder that stops before its final note.

## Changed tests

Each deleted case went with `--aot` or with naming the agent. The cases of child JVMs no longer ask for a line, since the child has no agent to print one, and `child-jvm-seeds-under-the-services-name` keeps its control. The first assertion of `crowded-status-hides-builds-from-the-tools` no longer tells anything about attachments.

The reshaped `installs-age-shared-code-out` is sound. cd585b2e keeps none of its 100 methods. With the fix, HotSpot's log showed no growth at any of its collections, and it passes with three collectors.

## Not checked

A real control group: the limit was always a folder of files, and cached files were only numbers in it. Also not checked are pods of 256 MiB, a distribution's own symbol file, `lab bench` with an AOT cache, and the two fixes on JDK 21.
