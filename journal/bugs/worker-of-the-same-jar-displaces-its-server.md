# Worker of the same jar displaces its server

**Found by** a model tester.

**Showed as.** A worker's next release got its server's only build retired.

**Cause.** The two shared a build, which kept only the first one's main class.

**Fix.** Each program stores its own traits, and a build takes a place for each. Seeders of earlier releases still tell only the first program.

**Cost.** A note for each program.

**Test.** `faults/cluster/worker-of-the-same-jar-displaces-its-server`
