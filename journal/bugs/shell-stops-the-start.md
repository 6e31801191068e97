# OPTIND=x or a very low limit on descriptors stops the launcher

**Found by** a model tester, on the rewritten launcher.

**Showed as.** Status 2, where plain `java` starts. A small program needs `ulimit -n 6` under plain `java`. The launcher failed with up to 14, and started with 15.

**Cause.** dash refuses an `OPTIND` that is no number, and keeps each script on a descriptor of 10 or more.

**What failed.** Other first lines, in a script of one `echo`. `/bin/sh`, also with `-p` or `+e`, ends in both cases. `/usr/bin/env -S OPTIND=1 sh` survives the variable but not 10 descriptors, and BusyBox's
`env` has no `-S`, so no service would start on such an image.

**No fix was possible** in a script for `/bin/sh`: with that variable, or under 12 descriptors, dash ends before the script's first line. It would take a compiled launcher. `JDK_JAVA_OPTIONS` needs no shell.
From 12 to 14 it is the three scripts that the launcher sources within each other, which are left apart: one script would gain those three descriptors and no more.

**Fix.** An installation has [a compiled launcher](../compiled-launcher.md), and a checkout's script names bash, which survives both.

**Test.** `faults/launcher/shell-stops-the-start`.
