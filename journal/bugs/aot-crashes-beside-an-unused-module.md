# An AOT cache crashed beside an unused module

**Found by** a model tester.

**Showed as.** Each start died of SIGSEGV. Laying the cache on the JDK's archive brought this.

**Cause.** The maker resolved every system module, and cached one's class in place of a jar's.

**Fix.** It resolves the default modules and those that the service names. The case failed before the fix. A service with `-m` resolves fewer, so a namesake on its class path may still do this. That was not tried.

**Cost.** Classes of other system modules are not cached.

**Test.** `faults/aot/aot-crashes-beside-an-unused-module`.
