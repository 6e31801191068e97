# The launcher's options can take a command line past what `ProcessHandle` reads (open)

**Found by** a model tester.

**Showed as.** A service whose command line had about 4,000 bytes got no `arguments()` from `ProcessHandle`, and so could not restart itself.

**Cause.** The JDK gives them only for a line of under 4,096 bytes, and the launcher's options add some 250.

**Why it stays.** Writing over the line does not help: the kernel gives its whole length, zeros included. Only `prctl(PR_SET_MM)` changes that, which takes a privilege or an optional feature
of the kernel; that was not tried. A file of options would shorten the line, but needs a writable place, and a child would inherit it. `getInputArguments()` has no such limit.

**Test.** `faults/added-word-breaks-a-restart`, an expected failure. [Its other half](bracket-breaks-a-restart.md) is fixed.
