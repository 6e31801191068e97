# The mix of requests changes for a whole fleet, and 'savings' calls its sound build slow and has it repaired (open)

**Found by** a model tester, at 160ad050.

**V1, V2, V6, V12. Wrong answer of `savings`, and slow.** A sound build is called `slow`, at 41 to 53% with a narrow interval, where the kernel counts 100 to 111%. It is then repaired, and its instances hand over for good.

**Trigger.** The whole fleet's mix of requests gets dearer, at the same rate. The seeder had seen both kinds.

**Cause.** `Meter.advance` sends its last settled window again for as long as the JVM compiles. Controls must compile the new paths, and warm instances need not. So `Verdict.of` compares the controls' old traffic with the warm ones' new. A window has no date, and `RepairPolicy.judge` takes one that is sent again for a new report.

**Seen.** `slow` in 5 of 5, and the repair in the 3 that waited for it. Without the change, never. Give it three quiet cores.

**Test.** `faults/seeding/new-traffic-repairs-a-sound-build`, an expected failure.
