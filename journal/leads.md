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
