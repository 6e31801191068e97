# Review of plain starts, heaps at a border, and Helm

A model wrote this. It covers 3431db4a, fb423bcf, 1de1d780, 7b472d27 and 5f047c1b, and the tests of 97744bb7.

## Are the changed tests as strict as before?

The verdicts come from reading the diffs. No fix was taken out to see a test fail. 7b472d27 changed no test.

| Test | Verdict |
| --- | --- |
| `doctor-says-yes-for-a-modules-missing-class`, `plain-probes-leave-zombies`, `symbol-file-is-trusted`, `paths-in-options-are-garbled-in-the-c-locale`, `heap-at-a-border-gets-no-room`, `MinorityCacheIT` | Stricter. |
| `helm-reinstall-ignores-the-kept-members` | Stricter: a refusal must name the count, and saved entries are read. |
| `helm-chart-rolls-out` | Stricter on entries. Narrower on `opt-in.yaml`, which equals the annotation only for a container with the patch's figures. |
| `plain-starts-go-uncounted` | As strict, with another wrong value. |
| `PlainStartIT` | As strict, with the bad address in `FLEETWARM_RELAY`. By hand, one in `FLEETWARM_CACHE` runs plain too. |
| `lift-ends-a-service-with-a-tight-heap` | The same assertions, with the new room filled. It is not shown that it still catches its bug. |
| `relay-keeps-a-damaged-segment` | Slightly looser: a third wording of a late relay is excused. It passes if every later start is late, and never demands that the first met the damage. |
| `heap-takes-the-low-addresses`, `OperatorIT`, `heap-of-31-gb-is-another-build` | As exact, but for a **weaker promise**: 2044m, 2g and 30g no longer keep plain java's encoding. |
| `BearingsTest` | The new test is stricter. The random lives now expect a refusal for one live address of seven, and end that life. Real instances of 5a990681 refuse the same, and take one of six. |
| `paths-outside-ascii-need-a-utf8-locale` (open) | Narrowed to `--code`. What it lost is enforced by its twin. |

## Finds

Each is an open case that failed twice, and passed twice on 5a990681.

- `launcher/wrapper-that-logs-its-output-runs-plain`
- `launcher/edited-options-file-makes-starts-plain`
- `launcher/short-keyless-start-goes-uncounted`
- `seeding/await-misses-a-plain-seeder-beside-a-first-jvm`
- `cluster/full-job-quota-blocks-helm`

The new borders also move services **with no `-Xmx`**, which the upgrade steps should say. Each ran once, with the memory set by `-XX:MaxRAM`, and was warm in 5a990681:

- With 8 GB the default heap is 2 GB, and is cold after a seeder with 4 GB.
- With 256 GB and compressed references, the parallel collector's is 30,718 MB. An instance with `-Xmx8g` is cold after such a seeder. G1's stays below the border.

## Tried, with no find

- Warm starts at 2g and 30g, and behind eight wrappers, with options such as `-Xlog:async` and `-Xss`.
- A service's own AOT cache at 2g and 30g; `--aot` at 2g, also behind a wrapper.
- The early check of options: empty values, a tiny heap, UTF-16, and the JDK's classes before `main`, which are as before.
- `copy-agent.sh` to a path with a space. A late or empty key in the C locale; the line names an empty one `/proc/self/fd/7`.
- On an API server with no kubelet: an upgrade from the old chart with `--reuse-values`, rollback, uninstall, a reinstall after a growth was rolled back, and annotated pods with a sidecar, pod-level resources, huge pages and devices.

Not tried: JDK 21, damaged symbol files, a failing removal with running nodes, and the line for rejected entries.
