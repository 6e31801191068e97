# A name is garbled in the C locale (open)

**Found by** a model tester.

**Shows as.** In the C locale, `await` and `pin` do not find a build whose name has a letter outside ASCII.

**Cause.** The agent gets its options as UTF-8, but the tools' JVM decodes its arguments by the locale, which gives U+FFFD.

**Left to try.** Decode the arguments as UTF-8, or refuse such a name at once. No fix was attempted.

**Test.** `faults/name-is-garbled-in-the-c-locale`, which is expected to fail.
