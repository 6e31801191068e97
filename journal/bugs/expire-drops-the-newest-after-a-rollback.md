# Expiry could still drop the newest release after a rollback

**Found by** a model's audit, by reading.

**Showed as.** With `--ignore-lost-uses`, which the manual advises where nodes crash often, two rollbacks after a replacement of all disks cost the newest release. One rollback did among builds with neither a stamp nor a date of their first code, as an embedder's without traits.

**Cause.** What the nodes knew of retired releases lay on each node's own disk, so the option was the only way past the doubt. Builds without a date tied, and the last used won.

**Fix.** The nodes keep retired releases in a stand-in for each owner, which is copied as builds are. The option no longer bears on the newest release. A build's first name dates it if no traits do. Builds with no date at all stay until a release with one follows.

**Test.** `faults/cluster/two-rollbacks-expire-the-newest-release` now also gives the option, and demands that new disks know the retired releases. `ExpiryTest` and `PipelineTest` have the builds without a date.

**Cost.** About 230 bytes or more on each node for each retired build, which no quota counts. Builds whose code was already forgotten keep their extra places, now also with the option.
