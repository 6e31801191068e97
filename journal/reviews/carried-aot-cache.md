# A review of the AOT cache that the cluster carries

By a model that wrote none of it, at 936bb4ac. It read the launcher's and the carrier's code, and ran a tiny service with a service's key on one node. It did not run OpenTelemetry's agent, nor the lab's new commands.

| Tried | Result |
| --- | --- |
| Pin a release, then let the service's builds expire | The release stays, but its AOT cache goes: that is a build of its own, which does not say whose it is. |
| Four fetches at once into one folder | Three end at once with no cache. So in a herd most instances of a host start without it. |
| A fetch with a relay | It went to the nodes. It now takes `FLEETWARM_RELAY`. |
| Another jar of the same size and time, on a fetched folder | Refused, and the answer is right. |
| A folder that cannot be made; an address that is none | One clear line each, and status 0. |

No wrong answer was found. None of these commits changed a fault case that existed.
