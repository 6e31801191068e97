# ECJ and `GroovyShell.evaluate` stopped a seeder

**Found by** a model tester, as a lead.

**Showed as.** The seeder gave up for a class from outside its build, and `await` failed.

**Cause.** ECJ loads the JDK's own `lib/jrt-fs.jar`, which is in no root. Groovy gives a compiled text the location `file:/groovy/shell`, which passed for a deleted file.

**Fix.** That jar of the running JDK is part of the JDK. A location counts as made up if it names neither a folder nor a file with a suffix, and not even the first folder of its path exists. Its class is then a generated one. A Groovy script from a file must still be declared.

**Cost.** None is known.

**Test.** `faults/fingerprint/embedded-compilers-stop-a-seeder`, which failed without the fix.
