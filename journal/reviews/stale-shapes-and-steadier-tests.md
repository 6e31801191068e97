# Stale shapes in the small runtime, and steadier tests

A model that wrote none of these changes spent a few minutes on them.

**The tests are as strict as before.** `ExportsIT`, the plain replay of `Guest`, `pause.py` and `keep-last-drops-build-in-use` only wait for their premises. `stale-handler-is-not-refused` runs the same steps through a shared function.

**One difference from `java` remains.** Fourteen shapes of handlers, frames, casts and references were run with fresh, stale and missing classes, without a cache. Of the 42 outcomes, 41 were `java`'s.
The other is `Consumer<Wheel> g = Shop::take`, where `take` takes a `Part` and a `Wheel` no longer is one. `java` throws `BootstrapMethodError` where the reference is made, and the guest goes on.

The change that keeps a seeder's waiting recompiles was only read, and nothing was found.
