# What stricter secrets cost

Two rules came at once: a [private static](bugs/private-booleans-and-defaults-are-published.md) is hidden whatever its type, and only
[classes that the fingerprint covers](bugs/generated-class-in-a-file-is-published.md) travel. These are the counts of `--stats` at the commit before them, and with them.

| Sample | Requests | `installed_from_cache`, before | After | `not_shared_private`, before | After |
| --- | --- | --- | --- | --- | --- |
| payments | 60,000 | 3,970 | 3,923 | 0 | 6 |
| documents | 16,000 | 3,742 | 3,781 | 0 | 4 |
| shop | 8 cycles of 1,000, on one connection | 3,373 | 3,380 | 0 | 2 |

A seeder got the requests and exited. Then an instance got as many others. Each figure is one run with the serial collector, on four cores that other work was using, so
differences of a percent say nothing. No sample needed `--code` or `--public`.

Steady speed was not measured. Shared code now loads each private boolean, default and object where it used to fold them.

## Statics outside the JDK

Later [all of these became private](bugs/guarded-final-is-published.md). The method is the same, with 24,000 requests on eight connections for shop.

| Sample | `installed_from_cache`, at e054201 | After | `not_shared_private`, at e054201 | After |
| --- | --- | --- | --- | --- |
| payments | 4,003 | 3,933 | 20 | 20 |
| documents | 3,751 | 3,781 | 3 | 15 |
| shop | 3,270 | 3,202 | 3 | 1 |

Steady speed was not measured. Shared code now loads a library's tables, offsets and singletons.

## The JDK's finals

Then shared code came to [load most of the JDK's finals](bugs/final-of-a-jdk-object-is-trusted.md). These are two runs of payments each, with 60,000 requests, side by side on four loaded cores.

| | At 3086e54 | After |
| --- | --- | --- |
| A seeder's `published_saved` | 3,903 and 3,962 | 3,951 and 3,975 |
| An instance's `installed_from_cache` | 3,893 and 3,951 | 3,964 and 3,980 |

Steady speed fell by 3 to 4%. A warm instance of each version shared one core, and after 130 s their answers per CPU-second were counted for 90 s. On four cores the ratios were
0.96, 0.96, 0.96 and 0.97. Each version had one seeder, so the luck of its profile is in all four. The other samples were not measured.
