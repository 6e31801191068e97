# Helper processes showed private options in `ps`

**Found by** a model tester.

**Showed as.** A password from an `@file` of mode 600 was on the command line of the JVM that makes an AOT cache, and of the process that tells why a seeder cannot seed.

**Cause.** Both got the service's options and arguments as words.

**Fix.** A helper JVM gets its words from an `@file` that is only in memory, as its standard input. The teller, and the process that counts a plain start, get theirs from variables, which only their user can read. Nothing sorts options into private and public for this.

**Cost.** None.

**Test.** `faults/secrets/helper-shows-private-options-in-ps`.
