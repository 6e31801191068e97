# A wrapper that logs its output ran as plain `java`

**Found by** a model tester.

**Showed as.** A `java` script that sent standard output to a file got no shared code.

**Cause.** The launcher had begun to ask each script for its options, and had them logged there.

**Fix.** They are logged on standard error, where a script's JDK is found too.

**Cost.** None.

**Test.** `faults/launcher/wrapper-that-logs-its-output-runs-plain`.
