# Variables with a dot in their names never reached the service

**Found by** a model tester, at e0f0cbc.

**Showed as.** `spring.profiles.active=prod` was `null` in the service, with no message.

**Cause.** dash leaves names that are no shell identifiers out of what it runs.

**Fix.** `conf/environment.sh` reads `/proc/self/environ`, exports each whole entry as the value of a numbered variable, and has GNU's `env -S` expand those into a new environment. No value stands on a command line. `bin/java` sources the launcher, and the small runtime and `prepare --aot` start the same way. Without such an `env` the shell exports the entries itself.

**Cost.** Three more short processes in each start.

**What failed.** Two cases have no fix in a shell script. Debian's BusyBox drops such names too, and its `env` takes values only from its command line, where other users can read them; in an image with no other `env` the launcher names each variable that is lost. And dash stops before its first line if `OPTIND` is no number.

**Test.** `faults/launcher/dotted-variables-are-dropped`, and `faults/launcher/launcher-starts-another-service`, which compares the bytes under dash, bash and BusyBox.
