# Installs age shared code out

**Found by** a model, in a Quarkus pod of 512 MiB.

**Showed as.** A warm instance lost thousands of entries within two minutes, under its seeder's own traffic.

**Cause.** After each marking, `CodeCache::update_cold_gc_count` measures how fast the code cache has grown, and works out when it would be full. `nmethod::is_cold` then drops code that has not been entered for a quarter of that time, counted in markings. A start installs megabytes in a second, and a small heap marks often enough to see that. The count fell to its least, 2. The agent took each drop for a trap and installed the code again, which was more growth.

**Fix.** Each install adds the room that it took to `CodeCache::_last_unloading_used`, under the code cache's lock. So only the JVM's own compiles count as growth.

In 170 s, the Quarkus pod had 6,338 losses without the fix, and 311 with it. Both had about 300 in their boot. That is one run each, with 8,400 and 6,400 entries in use.

**Not chosen.** With `NmethodSweepActivity=0` or `-XX:-UseCodeCacheFlushing`, a full code cache would stay full.

**Cost.** One more call for each install. Installs no longer set off the collection that HotSpot asks for when its code cache has grown by 15%, [until three quarters of it are used](redeploys-fill-the-code-cache.md). Shared code still ages as the JVM's own does, where that is compiled quickly.

**Test.** `faults/agent/installs-age-shared-code-out`. Without the fix, none of its 100 methods kept its code.
