# list-of-classes-keeps-a-dead-plugin (open)

**Found by** a model.

**Shows as.** A seeder's list of all classes brings a dropped plugin back to life, so the next deploy gets an OutOfMemoryError.

Class: W

Takes: an unusual setting or program (a seeder's service replaces a plugin, and the heap has no room for the old one and the new one together)

Promise: J7, the agent keeps no class loaded; J1, a seeder gives plain java's outputs

Shows: a deploy fails with "OutOfMemoryError: Java heap space" in a heap of 150 MB, of which under 110 are live. That came within 9 s in 5 of 5 seeders, under all four collectors. Plain java, and the control, an instance that does not seed, get through every deploy. No method of the plugin is ever compiled.

Cause: vm/LoadedClasses.all gives a strong array of all classes, with those that are dead but not yet unloaded, and Vm.classOf pins each until the next release. A full collection that comes meanwhile keeps the dropped plugin and all that its statics hold. Only a concurrent marking is waited for (Marking.isUnderWay). Which caller it was is a guess from the times: seeder/Sweep.compiledOrCalled, when a wait begins and when evidence ends it.

Same mistake: Sweep.keepProxiesApart, CallGraph, Testator.bequeath, Session.renewedIfStale, and election/Lack.above in an --auto-seed instance that was not chosen. A limit on the metaspace should show it too.

**Fix.** None yet.

**Test.** `faults/seeder/list-of-classes-keeps-a-dead-plugin`, which is expected to fail.
