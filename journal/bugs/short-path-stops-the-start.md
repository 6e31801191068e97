# A short PATH stopped the start

**Found by** a model tester, at e0f0cbc.

**Showed as.** `readlink: not found`, with only the JDK on `PATH`.

**Cause.** The launcher ran its tools from the service's `PATH`, under `set -e`.

**Fix.** It looks in `/usr/bin` and `/bin` too, which the service does not see, and a failed check ends in plain `java`.

**Cost.** None measured.

**Test.** `faults/launcher/short-path-stops-the-start`.
