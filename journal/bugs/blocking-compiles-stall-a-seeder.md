# Blocking compiles stalled a seeder (K6)

**Found by** a model tester, at e0f0cbc.

**Showed as.** With `BackgroundCompilation` off for `String`'s methods, requests took 10 to 20 s.

**Cause.** The reader waited for a compile, while C2 waited for the reader.

**Fix.** A hook clears the `blocking` argument of every request for a compile, whether a command or a directive set it.

**Cost.** A seeder's threads go on in slower code where the option would have them wait. Under `-Xbatch` a JVM still does not seed.

**Not taken.** Refusing to seed would miss directives that `jcmd` adds later. Sparing only the reader would leave a waiting thread that holds a lock which the
reader needs.

**Test.** `faults/seeder/blocking-compiles-stall-a-seeder`.
