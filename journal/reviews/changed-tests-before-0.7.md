# The fault tests that changed before 0.7

A model that had not changed them read all differences in `faults/` from 160ad050 to 7a6ae42b.

| Test | Verdict |
| --- | --- |
| `busy-daemons-stop-one-by-one` | As strict for an exit that suspends threads, which is how the product stops them. It would miss any other means. As before, it does not check that its seeder saved code, and no instance takes any. |
| `start-is-late-on-one-core` | Stricter: every run that was wrong still is. Its cache dies in the pack on purpose. |
| `revoke-passes-beside-an-old-node` | Stricter, as neither a failed command nor a node that does not serve passes now. But it could pass with no shared code, as it could before. Its control now first shows that an instance takes code before the revoke. |
| `InstallRacesTest` | As strict. It still needs the same entry, and no assertion changed. |
| `short-job-in-a-tight-container-says-nothing` | It needs an empty cache and the exact reason. It passed five runs of five under `checks.stall`. A stall of 9 s just before its exit could fail it. |
| The 16 cases that name the image | The same checks. |
| Variables that became their defaults | Each has its old default, and nothing in the repository set one. `many-builds-delay-answers` and `new-member-stops-reads-of-a-large-store` each ran once, and were right. `try-runbook.sh`, `try-upgrade.sh`, `real-programs.sh` and `lib/other-traffic` were read and not run. |
| Merged duplicates | The same programs, rates, waits and controls. The two `Worker.java` were identical. |

The two tests that left `PipelineTest` demanded that a revoke takes all later builds of a name, which the product has stopped doing on purpose.

## Later changes

Another model read these, and wrote none of them.

- The additions to `revoke-passes-beside-an-old-node` and `short-job-in-a-tight-container-says-nothing` only add checks.
- `busy-compiler-starves-the-probe` judges by the order of compiles. It fixes the number of compilers, so no second thread of C2 can overtake the probe.
- In e1cf8aad, `load.py` took a table that had only moved between levels for a replaced one, so `damage` could have hit a file that no start reads. The reader made it count additions and deletions. A third model found that as strict, and the long record passed with it.
