# `bin/java` failed as an interpreter

**Found by** a model tester.

**Showed as.** A jar whose `#!` line led to `bin/java` exited with 2, or ran the service's own `conf/tools.sh`.

**Cause.** The launcher found itself by `AT_EXECFN`, which is the script's path there.

**Fix.** It takes `/proc/self/exe` where that is another file.

**Cost.** None.

**Test.** `faults/launcher/stand-in-java-fails-as-an-interpreter`.
