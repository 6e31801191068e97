# The fixes of AOT caches since bd6ffca1, and their changed tests

By a model that wrote none of them. It ran 80843f02.

## What was run

- `prepare`, a seeder, `--fetch` and a start under G1, ZGC, the serial and parallel collectors, and compact headers. Each start got shared code, and virtual threads took 300 of 300 classes from the file.
- The extracted shop took 11,637 classes from the file, and 11,645 at bd6ffca1.
- Sixteen exits of instances and seeders, with and without hooks and SIGTERM, had the right status. None was left to fail a later `revoke`. A frozen instance did fail it.

It found one [small regression](../bugs/silenced-log-loses-the-aot-cache.md), and two older bugs: [a key read twice](../bugs/fetch-reads-a-piped-key-twice.md) and [a false success of `revoke`](../bugs/revoke-misses-another-services-aot-start.md). Each intended break has an upgrade step.

## The changed tests

These were read, and not run.

| Test | Verdict |
| --- | --- |
| `aot-prints-errors-into-the-services-log` | **Weaker in one point.** Three steps had to use the cache, and may now do without it, which is the fix's cost. The logs are compared as before, and two steps are new. |
| The four `revoke-misses-*-aot-cache` | Two now also need the instance's state. **Three no longer judge the first `revoke`**, so one that passed only the first time would escape them. |
| `prepare-passes-for-a-crashed-service` | As strict for its bug. But its timeout counts as "fails", so it would pass if the awaited error never came. |
| Cases with `fetch_into` | As strict, except that a fetch may give up nine times. The Python case repeats it whatever it says. |
| Cases with `with_code` | They still need code, now within 60 s and not 3 or 4. Their bugs left a start cold for good. |
| `piped-key-uses-a-revoked-cache` | One success in 20 tries is less than one in 10, but the bug failed every try. |
| `aot-without-a-jdks-archive-interns-early`, `aot-runs-stale-classes-of-a-linked-image` | The comparisons stay. Neither needs a cache without the JDK's archive any more, as none is made. |
| Three `mapped-fault-*`, `reflected-rounding-changes-a-nan` | Stricter, as each now needs shared code. The faulting offset is the same. |
