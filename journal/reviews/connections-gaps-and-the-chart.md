# The reserve of connections, gaps in uses, heartbeats and the chart

By a model that wrote none of it. The machine was overloaded, so no time here is a result.

## What held

| What | How it was tried |
| --- | --- |
| The reserve | Three nodes had 160 connections each, for 400 followers and 60 of cd585b2e. With all up, and with one dead, each follower got new entries, and 200 starts at once got their packs. `revoke --expect` counted all 400, and by design none of cd585b2e. The dead node rejoined. With 360 followers, 100 starts and the feed also came through a relay. |
| Heartbeats | HAProxy 2.6 kept polls open and passed news in four settings. So it did for a client of cd585b2e at a new node, and for the reverse. |
| Gaps | Clean restarts, one by one or all at once, and a stop just after a start left none. A snapshot was noticed although both peers had restarted. 35 cases of expiry and retiring passed, and so did the simulation and the disk's unit tests. |
| The chart | An upgrade from cd585b2e's chart with `--reuse-values` restarted no node, and kept opted-in pods on x86-64. A rollback worked. 22 kinds of pod were submitted with and without the annotation. |
| `Class.forName` | 37,459 names were tried with and without a loader, against `java`. |

## What was found

- The admission policy got a pod refused if it was for Windows, was a static pod's mirror, or had a mount at one of the agent's paths. It now leaves those unchanged.
- If a pod's `FLEETWARM_OPTIONS` came from an optional source that was missing, `$(FLEETWARM_OPTIONS)` would stay in the options, which makes the service run as plain `java`. It now gets the default.
- A missing array class of 256 dimensions had another message than `java`'s. Fixed.
- The lab's longer wait had also eased the tests of an exit after a signal, and beside a useless cache. They have their 30 s again.
- [A snapshot hides a run that no peer saw](../bugs/snapshot-hides-a-run-that-no-peer-saw.md), which stays open.
- If some node crashes within each of a policy's periods, nothing ever expires. The manual says so, `expire` warns, and an alert fires at 85% of the quota.

## The changed tests

`crash-forgets-a-first-use` and `unready-nodes-miss-a-use` check the same uses as before. Without their changes a gap would keep every build, and they could show nothing. The stand-ins of proxies and the chart's cases demand no less than they did.

`snapshot-loses-a-last-use` and the new open case leave `retire` 12 s to start and ask. At a load of 130 on 32 cores, it once took longer.

## Not checked

A real kubelet, an Arm host, the autoscaler, and `helm rollback` to the first revision on another Kubernetes than 1.34. The manifest's setting was only read.
