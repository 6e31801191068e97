# A child that copied the command line inherited the launcher's options

**Found by** a model tester, on [the fix for `getInputArguments()`](child-inherits-the-agents-boot-path.md).

**Showed as.** A worker that took its options from `ProcessHandle` refused its archive of classes, and with `-Xshare:on` did not start. Given to `sh -c`, the line broke at the semicolon between two of our options.

**Cause.** `/proc/self/cmdline` named the agent on the boot path, and with `--aot` the cache.

**Fix.** The line cannot be padded: `ProcessHandle` gives up at an empty word. So `AddedOptions` joins our words with commas, in place, into the value of `-Dfleetwarm.added`.

**Cost.** Such a child has that one property, and runs as plain `java`. `ps` shows the commas.

**Test.** `faults/launcher/child-of-the-command-line-inherits-boot-path` and `faults/launcher/child-gets-the-launchers-options`.
