# An AOT cache printed errors into the service's log

**Found by** a model tester.

**Showed as.** With `-Xlog:all=warning:stderr`, a start under ZGC printed errors about its archive. The JVM also prints them with `--add-opens`, `--enable-native-access`, a module path, remote JMX or the flight recorder.

**Cause.** Once an archive is named, the JVM calls it an error that it cannot use the JDK's archived objects. The launcher silences that ahead of the service's options, which switch it on again.

**Fix.** Such a start does without the AOT cache, and says how to change its `-Xlog`. An earlier fix gave it a cache that stood alone, which [interned literals early](aot-without-a-jdks-archive-interns-early.md) and did not help under ZGC. An option of ours behind the service's was not tried, as the agent would have to hide it.

**Cost.** Such a service loads its classes as plain `java` does, until its `-Xlog` is changed.

**Test.** `faults/aot/aot-prints-errors-into-the-services-log`, which failed without the fix. Its controls and the launcher's advice must use the cache. Its other steps must use it or say why not. Such a start must still get shared code, under G1 and under ZGC.
