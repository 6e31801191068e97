# Review of the compiled launcher

By a model that wrote none of it. It read the C sources, and then used an installed copy as the manual says.

## From seeding to a warm start

Three nodes ran as processes on one machine. Each seeder had `--while`, and `await` passed. The instances gave the same bytes as their seeders for the same requests.

| Service | Way in | Requests | Entries installed of those received |
| --- | --- | --- | --- |
| The Spring Boot sample, packed | `LD_PRELOAD` | 12,000, half of them for absent products | 6,138 of 6,149 |
| The sample WAR in Tomcat 10.1, restarted | `JRE_HOME` and `catalina.sh` | 20,000 | 2,330 of 2,337 |
| The same in a fresh copy of Tomcat | `LD_PRELOAD` and `catalina.sh` | 20,000 | 2,319 of 2,337 |

Without `--code`, Tomcat's `await` failed, and one run named both `lib` and the WAR.

## What held

The service's output and status were those of plain `java` with 25 unusual sets of JVM options, with eight odd or wrong values of `FLEETWARM_OPTIONS`, with closed streams and
ignored signals, with 16 descriptors, on JDK 17, and from a mount without the right to execute.

## What was found

The launcher's author has since fixed these, but for the AOT key.

- With the portable scripts in place, `LD_PRELOAD` kept the service from starting.
- A colon in the installation's path stopped the JVM. So did an installation without `conf/java.options` or `boot/agent.jar`, or with a cut `heap.so` or `agent.jar`.
- A link to the library, or its bare name, in `LD_PRELOAD` started no agent and said nothing.
- Under `LD_PRELOAD`, a `java` that was started through a link of another name lost that name in `/proc/self/comm`.
- From reading only: the AOT key's sum has 64 bits and can be inverted, so a jar can be built to pass for another.

## The changed fault tests

These verdicts come from reading each script against that of ad5bf258.

| Case | Verdict |
| --- | --- |
| `emoji-in-path-stops-the-start` | Stricter. The name must reach the cache whole, and one that is not UTF-8 must still be refused. |
| `launcher-splits-words-differently` | Stricter. It has the same seed and words, as many again, and no longer maps tabs to spaces. |
| `launcher-starts-another-service` | Stricter. It has more ways in, and no longer excuses lost names or order. |
| `variable-stops-the-start` | As strict for the variable that the manual now gives. The old recipe with `JDK_JAVA_OPTIONS` still stops those starts, which the open case `named-agent-stops-the-start` now shows. |
| `preload-disturbs-other-programs` | As strict. A library without the rest of its installation must now print one line instead of none, as the manual promises for every plain start. |

A third model read the later changes to `preload-disturbs-other-programs`. They add six rows. The row without an installation now demands one line on standard error, as the promise for plain starts does, and still compares the output.
