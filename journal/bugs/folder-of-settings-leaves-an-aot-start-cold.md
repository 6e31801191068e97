# A folder of settings left an AOT start cold

**Found by** a model tester.

**Showed as.** With `-cp app.jar:conf`, the JVM refused the prepared cache, and the instance was another build.

**Cause.** The JVM checks each entry of the maker's path, and our key passed over those behind the last jar.

**Fix.** The maker's path ends at its last jar. A folder that a manifest names cannot be left out, so it must be empty and is part of the key. G1's size of regions counts for the layout.

**Cost.** A service whose manifest names a folder with files gets no AOT cache. Its earlier one never worked.

**Test.** `faults/aot/folder-of-settings-leaves-an-aot-start-cold`.
