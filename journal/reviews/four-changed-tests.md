# A second reading of four changed tests

By a model that wrote none of them. It read the changes, and ran only what the table says.

| Test | Verdict |
| --- | --- |
| `aot-beside-an-agent-changes-what-it-sees`, ec36add7 | As strict. Its stand-in for OpenTelemetry's agent gained the vendor's name, which `KnownAgent` asks for. Every comparison stays, and the case still fails if the AOT cache was not used. No case offers `prepare` an agent without that name, but `known-agent-starts-without-code` puts one through the same `KnownAgent`. |
| `refused-access-discards-all-code`, 084874b7 | Stricter. It keeps its comparisons, and also looks for a discard in HotSpot's log, which it first shows to record discards. It passed ten runs on a busy machine, and one under `checks.stall`. |
| `PeerLinkTest`, 084874b7 | Stricter for its bug. Both assertions stay. It now waits until the link has seen one address close, which is the order that [the bug needs](../steady-twins.md). It no longer meets the other order by chance, but `giveUp` treats one open connection and two alike. |
| `DeletionsTest`, 5f382f87 | **One assertion is reversed.** A new link to a folder without code had to leave the build alone, and now must change it. That is stricter against two builds with one fingerprint, and gives up a warm start. The step with a loaded class went too, as the link alone now changes the build. |

The reversed assertion cannot come back, because [the fix that it tested was undone](../bugs/swapped-link-to-settings-leaves-an-instance-cold.md). The open case of that name still asks for the warm start.
