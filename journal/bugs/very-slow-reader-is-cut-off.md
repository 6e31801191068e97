# `serve` cut off a reader of 8 kB a second

**Found by** a model tester, as the limit of [an earlier fix](steady-slow-reader-is-cut-off.md).

**Showed as.** The client got 4.3 of 8 MB, after a 200.

**Cause.** A receiver opens its TCP window only when a large part of its buffer is free. At that speed this takes more than the 10 s after which `serve` took a client for stalled. The sender cannot tell the two apart.

**Fix.** A client that is reading an answer counts as idle, and so has 620 s. The 10 s hold only while connections, or room for requests or answers, are short. A longer fixed limit would only have moved the bug to a slower reader.

**Cost.** A stalled client holds its answer for longer, up to 32 MiB of memory and about 256 MiB of file for all together. While room is short, so slow a reader is still dropped.

**Test.** `faults/small/very-slow-reader-is-cut-off`, which failed without the fix. `ServerTest` shows that a stalled reader still makes way.
