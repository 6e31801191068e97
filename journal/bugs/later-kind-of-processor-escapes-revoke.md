# A later kind of processor escaped `revoke`

**Found by** the model that gave each kind of processor its own build. Another model wrote the case.

**Showed as.** An operator ran `revoke pay-1.4.2`. Later an autoscaler put that release on a new kind of host, where its instances chose seeders and shared code.

**Cause.** A revocation belonged to a fingerprint, and nothing was stored about the release.

**Fix.** `revoke NAME` also revokes a stand-in: a fingerprint that follows from the service, the code's digest and the name. A node that is told a build's traits looks that up, and stores the build's revocation in the same commit. The command then asks for the builds again, to catch one that came meanwhile.

| Where the fact lives | Verdict |
| --- | --- |
| Inferred from the release's other builds | Wrong. An operator may have revoked one by its fingerprint, and a retire drops the traits. |
| A new kind of note in each revoked build | Not built. A retire by a node of cd585b2e would drop it. |
| A stand-in for the name alone | Not built. With the fleet key, names such as `v1` belong to many programs. |
| A stand-in for the release | Chosen. It needs no new format, and nodes of cd585b2e copy it. |

**Mended since.** Beside one node of cd585b2e, the command took that node's word for the release, which lacks the name. It then stored no stand-in, and exited with 0. An upgraded node's word now outranks it.

**Cost.** A second survey in `revoke`. Nodes of cd585b2e list the stand-in as a revoked build with no name.

**Left.** A seeder tells its traits just after it has saved its first code, so that code is served for about a second. If the seeder is killed in between, it is served until the next seeder saves. Only upgraded nodes look. A release that has no code yet gets no stand-in. `pin NAME` still misses a later kind, which costs one cold start after a rollback.

**Test.** `faults/cluster/later-kind-of-processor-escapes-revoke`, and three tests in `PipelineTest`.
