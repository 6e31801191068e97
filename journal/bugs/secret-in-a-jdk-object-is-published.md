# A secret in one of the JDK's objects was published

**Found by** a model reviewer, at e0f0cbc. A model showed it for `String`'s statics, literals and boxes.

**Showed as.** A seeder wrote a PIN through `Unsafe` into the ordinal of `TimeUnit.DAYS`, into `String.CASE_INSENSITIVE_ORDER`, into a literal or into a cached box. A reader found it in an entry.

**Cause.** The JDK's finals and the text of a literal were taken for the build's.

**Fix.** Those finals are [no longer folded](final-of-a-jdk-object-is-trusted.md). A literal is published only if the VM's table of interned strings still finds it by the text that it has now.

**Cost.** A method that loads an overwritten literal is left to each JVM's C2.

**Left.** [The JDK's handles and internals](final-of-a-public-object-is-trusted.md).

**Tests.** `faults/secrets/secret-in-a-jdk-object-is-published` and `faults/secrets/secret-in-a-literal-or-a-box-is-published`.
