# With AVX-512, a text beside floats stayed cold

**Found by** a model, while seeders got AVX-512. No usual seeder of a release had it.

**Showed as.** A method with a loop, a product of doubles and a `StringBuilder` had no entry.

**Cause.** A seeder [does not share](floats-stay-slow-beside-a-virtual-thread.md) floating-point arithmetic beside a loop over vectors, and went by the code's flag for wide vectors. On Intel with AVX-512, C2 also sets that for each short copy that it inlines.

**Fix.** Two hooks note when C2 makes a vector's load or store for a loop. That also covers vectors of 16 bytes, which the flag missed, so such methods now start cold too.

**Test.** `faults/claims/text-beside-floats-stays-cold`. We saw its program fail without the fix.
