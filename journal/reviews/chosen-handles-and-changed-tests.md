# Review of the fix for chosen handles, and of the changed tests

A model that wrote none of the code read 36d3db37, and each change to a test that existed at 521975d5. It ran two programs of its own at b402aedb and b7d97a4c, on one node and with no load.

## The fix

It closes the three forms that [the first review](folded-statics.md) found, and an overload that is chosen in a `methodType` call. Those methods now get no entry. Near variants still show a setting's choice.

| Tried | What the entry showed |
| --- | --- |
| A helper that takes its literal as the default of a setting | **The field's offset or the byte order,** if the default held |
| A helper that picks one of two class literals | **The chosen class's method** |
| A helper that makes a handle exact, or special, by a setting | **Which it was** |
| An overload chosen in a static `MethodType`, or in the arguments of `getDeclaredMethod` | **The overload** |
| An offset that is -1 unless a setting asks for it | **That the seeder had it** |
| A chosen byte order in a static whose name begins with `NATIVE` | **The order,** if it was little-endian |
| A secret number that is bound to a handle, sizes an array, is an element, or sizes an array that overwrites a static | Nothing |

No answer was wrong. The first program had 19 methods, and each of two settings ran on each one's code. The second overwrote a folded array, lambda, object and field updater through `Unsafe`, before and after the code went in.

The cause of the first three is that any call counts as naming its literals. A cure would believe only the JDK's calls, and so lose the helpers of libraries. That cost was not measured. b7d97a4c lists the leak as a known issue, and does not cure it.

## Changed tests

Other reviews cover the five cases of `retire`, the simulation's readers, `other-traffic`, `LossesTest` and `first-trap-overflows-a-recursion`. No other change weakens a check.

| Change | Judgement |
| --- | --- |
| `stack/large-frames-overflow-another-thread` has its own recursion | It has the same depths and sizes. On a build that claims doubled stacks and does not double them, all five trials with shared code overflow. |
| Six cases lost their `OPEN.md`, with their scripts unchanged | Five were run once and passed. The sixth, `cached-callee-overflows-a-recursion`, was not run, and stays open in its twin with usual stacks. |
| `cluster/deployment-files-run` moved its tools to `lib/boxes` | It has the same commands and checks. |
| `lib/start-delay` | It keeps its figures and adds two. It times on every other core in place of four, so its load differs on over eight cores. It is a benchmark with no limit. |
| `PipelineTest` and one test of `LineagesTest` name one service | They keep their assertions, and a new test covers the new default. |
| `EditionsTest` has 200 more entries, and its packs hold only the last | Its old test judges when a pack is closed, with the same times. |
| `forge/Pack` skips the heat map | That entry holds no code to forge. |
| All other unit tests, and `SafeguardsIT` | They only add tests or inputs, or pass a new argument. They were read and not run. |

Four unchanged cases prove less than their names say: `final-step-overflows-a-recursion`, `inherited-method-overflows-a-recursion`, `inlined-frames-overflow-a-recursion` and `unseen-cycle-overflows-a-recursion`. Each passes on the build that does not double its stacks.
Their frames have probably become too small, as the sharpened case's had. Twins with that case's recursion would mend this.
