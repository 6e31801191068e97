# Archives named `.JAR` or `.WAR` did not count

**Found by** a model.

**Showed as.** Two builds that differed in `plugins/service.JAR`, under `--code plugins`, had one fingerprint.

**Cause.** Suffixes were compared in lower case only, in folders and within archives.

**Fix.** An archive's suffix counts in any case. Tomcat 10.1 fails to deploy a `shop.WAR` that it finds by itself, so no unpacked folder is expected beside one.

**Cost.** Those files are read.

**Test.** `faults/fingerprint/upper-case-archives-are-not-counted`, and `FingerprintTest.archiveInAnArchive_counts`.
