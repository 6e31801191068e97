# A name is garbled in the C locale

**Found by** a model tester.

**Shows as.** In the C locale, `await` and `pin` do not find a build whose name has a letter outside ASCII.

**Cause.** The agent gets its options as UTF-8, but the tools' JVM decodes its arguments by the locale, which gives U+FFFD.

**What failed.** Looking for a garbled argument's bytes in `/proc/self/cmdline` passed this case. It was left out, since it guesses, and since a name that the small runtime stored garbled could no longer be typed.

**Fix.** The launcher tells the bytes of each word that is not ASCII, and `GivenWords` reads names from them as UTF-8. Paths still go by the locale.

**Test.** `faults/launcher/name-is-garbled-in-the-c-locale`.
