# An emoji in the installation's path stopped the service

**Found by** a model tester, as a lead at e0f0cbc.

**Showed as.** In a UTF-8 locale, the JVM stopped if the path held an emoji or a Latin-1 byte. An emoji in `--name` was garbled.

**Cause.** The JVM reads an agent's path and options as modified UTF-8.

**Fix.** Such a start runs as plain `java`, after a line that names the cause.

**Cost.** Such a path or name gets no shared code.

**Test.** `faults/launcher/emoji-in-path-stops-the-start`.
