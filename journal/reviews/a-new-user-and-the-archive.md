# A new user, the archive and the shorter manual

By a model that wrote none of them, on three busy cores. Nothing here is a timing.

## The README and the archive

In a fresh clone of 9ab54e10, `cluster`, `java --auto-seed`, `status` and `demo` ran as the README says. The demo took under seven minutes, and all its answers were right.

One archive of that commit was then unpacked outside the checkout, and ran the samples `catalog` (Quarkus, as a fast-jar) and `orders` (a Spring Boot jar). `--auto-seed` was fleetwarm's only option. Two seeders got a minute of traffic. A third instance then answered 2,000 other requests as plain `java` did, but for the time in Spring's error pages. `doctor` said that the first would seed and that the third would get code, and `status` counted the third as warm in the doctor's build.

| The third's methods in use that ran shared code, by `explain` | Temurin 25.0.3 | conda-forge's 21.0.10 |
| --- | --- | --- |
| Quarkus | 2,984 | 2,441 |
| Spring Boot | 2,861 | 2,923 |

Those seeders had not finished. One with a `--name` did, `await --auto-seed` passed, and the next start ran shared code in 7,451 methods. `--version`, `reseed`, `revoke` and `retire` did as documented, and a warm instance answered rightly after a `revoke` had taken its code. `savings` said `unknown`, as it must with one control, so its figures were not tried.

The same steps passed again from an archive of 71aa9418, which has the release's code. There the third instances ran shared code in 6,031 to 8,848 methods. In a fresh clone of b4e1710b on an idle machine, `demo` took three minutes with its build, and all its answers were right.

## The manual

It was compared with 160ad050's. These had been lost, and are back:

- The 2 s need a confirmed majority, and packs that are built together count together. During a change of members, a minority is one of both lists.
- `await --auto-seed` cannot know of a build that has not started. A seeder's exit status says nothing of its seeding.
- The promise on private values does not cover branches. The data folder is not encrypted, which the steps for deploying no longer said.
- The default key and quotas, `--service`, and what a change of members needs.
- Only this release's tools spare all builds of a pinned release.

The guide had never said that an archive serves JDK 21 only if `JAVA21_HOME` was set for its build. In the archive, links to the code and the journal lead nowhere, as the manual's index says. No step needs one.

## What was asked for companies' JVMs

| Point | Met | Not met |
| --- | --- | --- |
| JDK 21 | It is [on by default](../jdk-21-by-default.md), from one archive. The checks run five areas there, and hold both JDKs' numbers against debug information. The fuzzer has run there. | `checks/on-jdk-21.txt` leaves out 24 cases. Most of the launcher's and the fingerprint's cases, and the integration tests, do not run on 21 in the checks. All samples [were timed later](../../docs/figures.md#jdk-21), and parcels misses its goal. |
| Packaging | `quarkus-never-seeds-without-options`, `spring-boot-layout-needs-options` and `war-in-tomcat-needs-options` use the real frameworks, and compare `doctor` with the start. | Those run only on 25. `doctor` says Yes to an undeclared file until a seeder has met it. |
| Small images | `runtime-of-java-base-stays-cold` runs on both JDKs. [On musl](../bugs/jdk-for-musl-sees-another-heap.md) a service runs as plain `java`. | No real JDK for musl has run, and `gcompat` is not noticed. |
| Kubernetes | [Real kubelets](../real-kubelets.md) took the chart through all five steps. One annotation gives a name and metrics. [What was not run](../../checks/README.md#deployment-files) is listed. | The checks still use the stand-in. The kubelets shared one machine. |
| `--version` and the help | Both are there, and `DistributionIT` tests the first. [Other JDKs and Arm](../porting-to-jdk-21.md#other-jdks) are in the journal. | The help lists `prepare` under the small runtime, though the guide has every user run it. |
