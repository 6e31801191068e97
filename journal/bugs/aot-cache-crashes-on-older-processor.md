# An AOT cache crashed on an older processor

**Found by** a model tester, at e0f0cbc.

**Showed as.** `SIGILL` in an adapter, with a cache made on a processor with AVX-512 and a start under `qemu -cpu Haswell`.

**Cause.** JDK 25 stores call adapters in the cache as machine code, and checks no processor features.

**Fix.** `conf/aot.options` turns off the caching of adapters and stubs. Keys of earlier releases fit no start.

**Cost.** The JVM makes its adapters at each start. Not measured.

**Test.** `faults/aot/aot-cache-crashes-on-older-processor`.
