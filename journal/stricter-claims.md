# What stricter claims cost

Testers found facts without a claim, and shortcuts of C2's that a service could see from a method's first calls. Each has a file in `bugs/`. A changed agent
is another build, as its jar is part of the fingerprint, so no instance takes an entry that an older seeder made.

## Copies, inlining and opcodes

Three more refusals came together: [unchecked copies](bugs/copy-fault-lacks-its-frames.md), [forbidden inlining](bugs/dontinline-is-ignored.md) and
[generated methods](bugs/generated-opcodes-are-published.md). Each figure is one run on a loaded machine, as in [stricter secrets](stricter-secrets.md#statics-outside-the-jdk).

| Sample | `installed_from_cache`, before | After | `not_shared_intrinsic`, after |
| --- | --- | --- | --- |
| payments | 3,933 | 4,027 | 19 |
| documents | 3,781 | 3,874 | 12 |
| shop | 3,202 | 2,850 | 11 |
