# With `jlink --compress=1`, two builds had one fingerprint

**Found by** a model.

**Showed as.** Two images whose service differed in one text had one fingerprint.

**Cause.** Classes count as they are stored. That compression moves their texts into the image's table of names, and leaves only their places.

**Fix.** If a class of the service's is compressed by anything but `zip`, that table counts too.

**Cost.** The table is read, and the names of such an image's resources count as well.

**Test.** `faults/fingerprint/jlink-shares-texts-between-builds`.
