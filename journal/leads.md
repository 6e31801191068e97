# Leads

Model testers and authors left these. None has a script. The files in [reviews](reviews) have more.

## The service

- Some [suspicions about shared code](suspicions-about-shared-code.md) were not reached.
- Some [suspicions about starts](suspicions-about-starts.md) are true and not fixed, and some are not judged.
- A symbol's wrong address is believed if it lies inside its own section.

## The cluster

- `pin`, and a lift during a purge, are refused while votes are open.
- Only the quotas limit a build's count of notes.
- Four records of 5a990681, with 3, 5, 3 and 7 nodes, lost none of 51,581 saves. Those with 5 and 7 nodes had late answers, up to 2.9 and 5.5 s, on saturated cores.

## The checks

- With a load of over 200 on 32 cores, `MemoryIT` ran past its 30 s and `mounted-tomcat-base-counts-its-pages` past its 20 tries, each in two runs of three.
- While several full and partial runs shared a machine, three JVMs ended within minutes for no known cause, two of them by SIGKILL.
- At a load of about 160, a control of `rolled-back-build-is-seeded-from-old-counts` once inherited no profile. Five more runs passed. Its service ends by the clock, which may be the cause.
- Under a load of 340, six runs of five cases on members could not start their nodes or commands in time.

## From model testers of 642e7c48

None has a case. The reviews of [the record](reviews/record-of-642e7c48.md), [claims](reviews/claims-and-traps.md), [memory](reviews/memory-and-traces.md), [releases](reviews/releases-and-overload.md) and [the late fixes](reviews/late-fixes-of-the-causes.md) have more.

Seen:

- Against nodes that all run 0.6, `revoke` fails with "a number of at most 65536".
- `inspect` has no `--service`, though the page on keys implies one.
- A node that lacks a permission at its start names the file, and not the cause.
- A pod with its own `FLEETWARM_OPTIONS` gets that variable twice, and `kubectl apply` on such a bare pod then fails.
- MVEL's exception messages differed in one run on JDK 21. Its own compiler goes by the clock, which may be the cause.

By reading:

- `helm upgrade` switches the expiry tool and new pods' agents before any node, against the changelog's order.
- An annotation of the form `namespace/secret` is admitted, and may keep the pod from starting.
- The page on Kubernetes does not say that a rotation of keys needs `helm upgrade`.
- A mutable Quarkus jar's `providers` folder is not in the fingerprint.
- `Sharing.close` bars cached code only after the transport's close, which can take 5 s.
- `Reliances.tell` reads `Names` from the saving thread without a lock.
- `serve` drains for 2 s, where its README says 2.5.
