# The annotation and an image's `LD_PRELOAD`

The chart's annotation sets `LD_PRELOAD` in the container's `env`, which replaces the image's. So a service can lose its allocator without a word. An admission policy cannot read an image, and `$(LD_PRELOAD)` expands only the pod's own variables.

| Option | Why it was not built |
| --- | --- |
| `LD_AUDIT` | The library would load in a namespace of its own, with no C library and no sight of the JDK's launcher. It would have to be written anew on system calls, and would run in every program of the container. |
| A mount of `/etc/ld.so.preload` | It hides the image's file instead. A second injector's mount there would make the pod invalid, and programs with setuid would load our library. |
| `JAVA_TOOL_OPTIONS` or `PATH` | Images set those more often. |

None was tried. The bug stays open, and the manual says to repeat the image's value in `env`.
