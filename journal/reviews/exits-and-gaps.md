# Review: a seeder's exit, and gaps to the interpreter

A model that wrote none of this code wrote this, at 7cf76d0e, on a very busy machine. It covers 53028daf, 659fdc99, f8945e26 and 5317f3e8.

## Finds

Both are in `faults/seeder`, come from 53028daf, and pass on 5a990681.

- `agent-misses-the-end-of-the-exiting-thread`
- `attaching-thread-cuts-a-seeders-exit-short`

## Changed tests

| Test | Verdict |
| --- | --- |
| `claims/joined-chain-skips-a-redefinition` | Stricter: it demands cached code. |
| `FuzzIT` | Stricter: one more kind of program. |
| `claims/joined-text-keeps-its-old-value` | As strict. Only its guard changed, which still trips under `-XX:-OptimizeStringConcat`. |
| `seed` in `lib/common.sh` | Stricter. `seed_public` in `lib/claims` lacks the new check. |
| `agent/agent-threads-start-jdk-classes`, `secrets/generated-class-in-a-file-is-published`, `seeder/conda-jdk25-cannot-seed` | As strict: `try_to_seed` is the old `seed`. |
| `launcher/plain-starts-go-uncounted` | As strict: the count is still exact, and follows the node and the manual. It does not check which 500 stay. |

Only the third was run. The others were read.

## What held

- A `--seed --batch` exit had plain `java`'s output, status and files, and the right `await`: after a return, a throw and a negative status; from a virtual or interrupted thread, a listener, four threads at once, or under locks; with a hook of 13 s, 4,000 threads, or threads that come and go (also ZGC and serial).
- So it did beside JFR, async-profiler 4.1, JaCoCo, OpenTelemetry, `-Xcheck:jni`, `-Xrs`, `PerfDataSaveToFile`, `LogCompilation` and `-Xss200k`. Files were compared by name only.
- Three exits of a chosen `--auto-seed` instance differed only in its own two lines.
- The metaspace's hook costs a start some milliseconds of CPU time at most.
- Seventeen methods in shared code met null and wrong handles, `Object`'s methods through interfaces and on arrays, sized and nested builders, and native intrinsics. One line of 600 differed, where plain `java` itself changed its message for a null handle.
- javac installs as many entries as on 5a990681 (3,481 and 3,463). A virtual thread under G1 costs it 32.

## Leads

- The service runs on for about 10 ms after `Agent_OnUnload`, as `setDeadline` comes before the standstill. A thread called the unloaded agent 8 to 15 times in 3 of 4 seeders, in 1 of 8 plain runs, and in 0 of 4 seeders of 5a990681. An agent that frees its state could crash.
- `LastHook.run` says nothing when it gives the last entries up.
- Not tried: signals, a full heap or metaspace at the exit, the deadline itself, and `leaveToC1`.
