# A generated class was published once it lay in a file

**Found by** a model tester, at e0f0cbc.

**Showed as.** A token in a compiled rule showed after a restart with the same folder, or when the service wrote the rule to a jar.

**Cause.** Any jar, and any class file older than the process, passed for the build's.

**Fix.** `Coverage` holds the checksum and size of each class and nested jar that went into a seeder's fingerprint, and `Originals` accepts no other file unless `--public` names the class. It goes by content, so a WAR's libraries are covered wherever a container unpacks them. In a folder of the class path a class counts only at the place where the JVM would find it. An archive of classes vouches only for the built-in loaders. The seeder says which `--code` it lacks.

**Cost.** Plugins and frameworks with a folder of their own need `--code` or `--public`. A seeder keeps eight bytes a class. Jars two archives deep, as in a WAR in an EAR, are covered only where they lie unpacked under `--code`.

**What failed.** Covering by path was not tried: Jetty unpacks into a temporary folder, and a path says nothing of what is written there later.

**Test.** `faults/secrets/generated-class-in-a-file-is-published`, and `ProvenanceTest`.
