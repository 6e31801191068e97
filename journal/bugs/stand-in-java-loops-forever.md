# Two stand-ins for java started each other for ever

**Found by** a model tester, at e0f0cbc.

**Showed as.** A busy core and no JVM, with two installations' `bin` on `PATH`.

**Cause.** The launcher knew only its own `bin/java` for a stand-in.

**Fix.** It passes over that of any installation, on `PATH` and in both variables.

**Cost.** None measured.

**Test.** `faults/launcher/stand-in-java-loops-forever`.
