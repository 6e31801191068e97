# The mix of requests changed for a whole fleet, and `savings` called its sound build slow

**Found by** a model tester, at 160ad050. The build was judged at 41 to 53% with a narrow interval, where the kernel counted 100 to 111%. It was then repaired, and its instances handed over for good.

**Cause.** `Meter` sent its last settled window again for as long as the JVM compiled. Controls had to compile the new paths, and warm instances did not. So `Verdict` compared the controls' old traffic with the warm ones' new. Windows of instances that differ in age also covered different times.

**Fix.** A window is sent once. A build's instances end their windows at the same times of day (`measure/Periods`), the node dates each by its own steady clock, and only windows of one period are compared (`savings/Report`). [No verdict starts a repair](../no-automatic-repair.md) any more.

**Tests.** `faults/seeding/new-traffic-repairs-a-sound-build`, by hand. CI has `VerdictTest.windows_ofAnotherPeriod_areNotCompared`, `PeriodsTest` and `MeterTest`.

**Cost.** An old instance reports each 320 s in place of 600. Instances whose clocks differ by over an eighth of a window are not compared. Agents of 160ad050 end their windows at times of their own, so their builds are mostly `unknown`, and can still be called slow by a window that is sent again.
