# Options built into a runtime stopped the start

**Found by** a model tester, at e0f0cbc.

**Showed as.** "Error occurred during CDS dumping", with `jlink --add-options=-XX:+AutoCreateSharedArchive`.

**Cause.** The launcher did not see the options in `lib/modules`.

**Fix.** Where the `release` file is that of a linked image, it asks the JVM for its flags, with an agent that cannot load and so stops it at once.

**Cost.** 7 ms for such an image, in one run.

**What failed.** Searching `lib/modules` for the text finds nothing in a compressed image.

**Test.** `faults/launcher/jlink-options-stop-the-start`.
