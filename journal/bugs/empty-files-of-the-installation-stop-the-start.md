# Empty files of the installation stopped the start

**Found by** a model tester.

**Showed as.** With all of `lib/hotspot` empty, a file of options cut short or `conf/commands` missing, the service did not start.

**Cause.** An empty list of lengths checked nothing, and the list lacked `conf`.

**Fix.** The list must have its last line, and names the files of `conf` that a start reads. A file of options may be edited, so it counts as cut only if it is shorter and ends within a line. A damaged installation calls no option wrong.

**Cost.** None.

**Test.** `faults/launcher/empty-files-of-the-installation-stop-the-start`.
