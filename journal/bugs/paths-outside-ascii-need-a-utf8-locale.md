# paths-outside-ascii-need-a-utf8-locale (open)

**Found by** a model.

**Shows as.** In the C locale, --code refuses a path that has a letter outside ASCII, and the service runs as plain java.

Class: P (another broken promise)

Takes: an unusual setting or program

Promise: L13, an option's value may be any UTF-8 text, in any locale

Shows: With LC_ALL=C, `--code` with an accented letter in its path is refused with a line that names the locale, and the service runs as plain java. The control in C.UTF-8 is right.

Cause: The fingerprint walks files through `java.io.File`, which encodes a path as ASCII in this locale.

Same mistake: `--plugin-path` and `--not-code`. The helpers that fetch or publish an AOT cache, or tell `await` of a failure, cannot read a key file with such a path.

**Fix.** None yet.

**Test.** `faults/launcher/paths-outside-ascii-need-a-utf8-locale`, which is expected to fail.
