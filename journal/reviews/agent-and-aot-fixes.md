# Do the fixes of the agent and of AOT caches hold?

A model wrote this. It read the changes since 5a990681 in `hotspot/` and `launcher/`, none of which it had made, and tried them on the unchanged programs. The machine was overloaded, so nothing was timed.

## What broke

| Case in `faults/` | The fix that it lies beside |
| --- | --- |
| `fingerprint/swapped-folder-of-libraries-gives-another-builds-fingerprint` | Swapped links: renamed folders are still missed |
| `fingerprint/swapped-link-to-settings-leaves-an-instance-cold` | Swapped links: those that lead to no code count too |
| `aot/folder-of-settings-leaves-an-aot-start-cold` | Refused caches: the JVM also checks folders behind the last jar |
| `aot/purged-aot-cache-stays-in-use` | Revoked caches: a purge ends the revocation |
| `aot/prepare-passes-for-a-service-that-is-failing` | Crashed services: one that is still exiting passes |
| `aot/prepare-fails-for-options-that-java-takes` | Unlisted flags now reach the maker |

## What held

- **The shop sample**, by the guide's steps: three nodes, a service's key, `--auto-seed`, and jemalloc preloaded. Two seeders had 11 minutes of traffic, and had not finished. The third start was warm, with 14,524 entries installed. All 62,160 answers, 4,440 of them the warm instance's, had plain `java`'s status and body.
- **Outside programs**, each with other input than its seeder's, with a fetched AOT cache and without. Outputs were plain `java`'s.

  | Program | Collector | Preloaded | Entries installed |
  | --- | --- | --- | --- |
  | Rhino 1.8.0 | ZGC | jemalloc with `junk:true` | 1,600 |
  | Rhino, beside OpenTelemetry 2.20.1 | G1 | The same | 5,200 |
  | Clojure 1.8.0, beside an agent that retransforms every 0.3 s (so no AOT cache) | G1 | The same | 1,700 |
  | Clojure, with compact headers | Parallel | tcmalloc's debug build | 1,600 |

- **Late classes** in 15 shapes: parameters, arrays, fields, results and casts. Seeders were hot or lukewarm, and instances gave plain `java`'s outputs.
- **About 30 sets of JVM options** with `--aot`. No start that ran gave a wrong result.
- **A revoked AOT cache** does not hold up a seeder's `await`.
- The cases for helpers' arguments, null handles, addresses in names and a seeder's disabled intrinsic pass. Reading found no plain way around those fixes.

## Leads, and what was not shown

- Code for a parameter whose class is *missing* in the seeder is still untested. The program had an array of such a class as a parameter, and that crashes C2 in plain Temurin 25.0.3 too.
- With `--aot`, ZGC, JMX, JFR or JVMCI makes the JVM print two or three `[error][aot]` lines, though it uses the file.
- A Groovy seeder had given up for an undeclared script, and still published its AOT cache.
- A seeder says that it has published an AOT cache whose build is revoked. Which file a plain `--lift` then serves was not tried.
- The fixes for `jdk.util.jar.version` and for `heap.so` named twice were only read.
