# Review: the hook for displaced code

A model that did not write it read `VmEvents.hearDisplacements` and its use in `Losses`, beside the disassembly of Temurin 25.0.3. It ran nothing, and found no wrong answer.

`ciEnv::register_method` has exactly one call that drops code, and the hook passes both of its arguments on. A slot that is overwritten only makes a displacement count as a loss.

| Finding | Effect |
| --- | --- |
| `Losses.look` counts a chance before `judge` knows that the code was only displaced. | After the start, such code has fewer than three chances left. |
| The hook ignores whether its call was the one that dropped the code. | Code that meets a trap at that very moment goes in once more. |
