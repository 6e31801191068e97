# A control installs its pack, and then drops it

**Found by** a model tester, at 74232d59.

**Promise:** controls "take no shared code, and so start and run as under plain `java`" (docs/savings.md, and `--controls` in `java --help`).

**Severity:** low. A control runs shared code for a moment. It also pays for installing and dropping that code, which `savings` counts as the cost of a plain start. That was 11 and 16 ms of installs for 100 entries. A large pack was not tried.

**Trigger:** `--controls` on a seeded build. With this tiny pack it is a race, and the case tries eight starts.

**Cause:** the lot is drawn at the start, but `Work.measure` heeds it only once the client has told the crowd's size, which comes after the whole pack. The lot no longer depends on that size.

**Seen:** in 6 of 18 starts, each time with about 100 of the build's 120 entries. A control of a build with no code installs none.

**Fix.** An instance that is drawn takes no code from its first turn on.

**Test.** `faults/seeding/control-installs-shared-code`, which failed before the fix.
