# The commands of the images, the pods and the unit had never run

**Found by** a model, as a known issue.

**Showed as.** Nothing checked that the files in `deploy/` work together, for their users and on a read-only root.

**Cause.** The project's machines have no container engine, and no systemd that runs.

**Fix.** A case reads the five files and runs their commands in namespaces. It builds both images, starts five nodes, a seeder, the job and an instance, which must be warm and on its AOT cache,
and then three nodes by the unit. The files needed no change. The first run did find [a bug of the launcher's](aot-is-unchecked-without-dev-null.md).

**Cost.** The case takes about a minute. It shows nothing of the base images, control groups, seccomp, Kubernetes' names or systemd's own sandbox.

**Test.** `faults/cluster/deployment-files-run`.
