# Review of the build's roots

By a model that wrote none of this change. It read `hotspot/fingerprint`, `ClassWatch` and `codec/zip`, and ran two releases of small services with the real commands.

| Tried | Found | Afterwards |
| --- | --- | --- |
| A class from outside the roots, whose loader is collected at once | `await` passed, and the other release installed 109 entries. | Fixed: `await` fails. |
| The same from a folder whose class file is then deleted | `await` passed. | Fixed |
| The same through `defineClass`, with no `CodeSource` or the host's | `await` passed. | Open: `class-without-a-location-passes-await` |
| One folder on the class path, on the boot path, or as a patch of either of two modules | A patched `java.base` shared a build with an unpatched one. | Fixed |
| Jars that the JDK runs: an end record's mark in the comment, a bad offset of an unused class, a longer zip64 end | They counted as holding no code, so two releases were one build. The first two were right at ad5bf258. | Fixed |
| Two entries of one name, in either order | They were one build, though the JDK runs the last. | Fixed |
| A class from outside the roots that is loaded last, or in a shutdown hook | `await` failed and named the folder. | |
| A location that is no file, with and without `--not-code`; jars with padding or a script in front | Right | |
| Tomcat 10.1 through `catalina.sh`, with the manual's options | It installed 1,588 entries. A changed WAR started cold, and said why. | |

Each fix was checked with the script that found the bug. What a seeder has published before it meets such a class stays in the cache: in one run the other release installed 30 entries, though `await` had failed.
Two values of `jdk.util.jar.version` on the same jars are one build, as at ad5bf258.

## Changed fault tests

These were read, and not run against ad5bf258, which refuses their new options.

| Cases | Verdict |
| --- | --- |
| Those of Tomcat, Jetty, Spring Boot's loader and source files that now give `--code` | As strict for the new design. They demand two fingerprints with the option, and that a seeder without it give up and name the place. |
| Those that demand one build across restarts, or that no page is published | As strict. They gain only the roots, and keep their controls. |
| Those of claims, the agent and `await` that gain `--plugin-path .` | As strict. The option keeps their seeders publishing, and their checks are unchanged. |
| `generated-class-in-a-file-is-published` | Stricter, by a run that declares nothing. |
| `heap-takes-the-low-addresses`, which changed for the agent's added heap | Accepted. A larger heap cannot keep both its ends. It still fails for any byte below 2 GB, and adds the encoding and three sizes. |
