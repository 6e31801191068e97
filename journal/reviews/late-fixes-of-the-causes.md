# The late fixes of the causes

A model tester that wrote none of them had a quarter of an hour and two shared cores. It ran a build with 27241d56 beside one of 160ad050. It found one regression, and no wrong answer or loss.

## Read

The changes to the product in these commits, but not their tests:

| Commit | Fix | Run |
| --- | --- | --- |
| 27241d56 | C2 keeps each object that is alive at a call, poll or trap | Yes |
| 93a9dffb | JNI's questions for a field | Yes |
| 085ba762 | Tomcat's folders, and the clock that dates files | Only the folders |
| c9cf8528 | Code on a file server | No |
| f4ad7cc3 | The order of a framework's libraries | No |
| 9179858b | Which publish is withdrawn | No |
| 4cb50342 | A chosen instance drops its code | No |
| 28be8b60 | The touched part of the heap | No |
| 2690534d | What an intrinsic skips | No |
| 927b7eab | What a release is | No |
| 0bf0f568 | A twin's pin | No |

## Found

[A zip of data in Tomcat's folder makes a restart another build](../bugs/export-in-tomcats-folder-is-another-build.md). It came with 085ba762.

## Ran

**Kept objects.** Three small loops ran on JDK 25, on one core of a busy machine. These are nanoseconds for a call, with the bytes that it allocates. The times are rough.

| The loop | Hot plain `java` | Shared code of 160ad050 | Shared code now | After the hand-over |
| --- | --- | --- | --- | --- |
| Sums of records of three doubles | 3.5 to 6, 0 B | 11 to 12, 0 B | 38 to 44, 200 B | 3 to 5, 0 B |
| Over a list of eight | 9 to 18, 0 B | 11 to 18, 0 B | 11 to 16, 32 B | 9 to 15, 0 B |
| An `Optional` of a record | 4 to 8, 0 B | 6 to 11, 0 B | 22 to 27, 112 B | 5 to 7, 0 B |

So the known cost reaches ten times plain `java`'s time. In one run of 90 s, the hand-over had ended it after about 13 s.

A dot product by the Vector API was seeded, and passed `await`. Its instance took 118 ns for a call, as under 160ad050, with the JVM's own code for that method in both.

**JNI.** With shared code that had folded a handle's bound `int`, a library overwrote that field by `FromReflectedField`. It then asked both ways for each field of eleven classes and their superclasses, static ones too, and for a missing field. The outputs were plain `java`'s on JDK 25 and 21, with and without `-Xcheck:jni`.

## Leads

These come from reading alone.

- `quarkus-application.dat` now counts whole. If it lists resources, or two builds of one source write it differently, they are two builds (J10).
- `Copy` takes a folder for the WAR's if all its code is newer than the start. A deploy that replaces the whole folder before a node answers may thus keep the WAR's fingerprint (J44).
- `Packaging` compares the times of a WAR and of Tomcat's mark in seconds. If Tomcat compares more finely, it unpacks anew a folder that has been noted as a root.
- Each file system outside the list in `Inode` counts as a file server's. That includes the FUSE of rootless containers, virtiofs and 9p, where every start now hashes its roots beside a dead cache. Nobody here timed that against the 200 ms.
- A node reports a twin's pin only while the twin has entries. If one node has missed both an unpin and the twin's retire, no other may report the higher number, and `retire` then calls the build pinned.
- `OwnHeap` takes 512 samples of the whole reserved heap. With a limit of 32 GB each stands for 64 MB, as much as a seeder sets aside for compiles.

## Not checked

No cluster ran under faults or load. Nothing ran with a full heap, a memory limit, another agent, another collector than G1, a stepped clock or a file server.
