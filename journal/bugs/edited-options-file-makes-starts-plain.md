# An edited file of options made every start plain

**Found by** a model reviewer, on [an earlier fix](empty-files-of-the-installation-stop-the-start.md).

**Showed as.** With a `conf/seeder.options` that was shorter than ours and had no final newline, each instance ran as plain `java`, though none reads that file.

**Cause.** The launcher guessed from the length that the file had been cut.

**Fix.** The guess is deleted. A start looks only at the files that it reads. If one ends within a line, the JVM is asked whether it takes those options, by `-Xinternalversion`, which ends it before it has a heap or an agent.

**Cost.** One short process for each such file that lacks its final newline.

**Test.** `faults/launcher/edited-options-file-makes-starts-plain`, which failed before the fix.
