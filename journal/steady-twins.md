# Whether the steady twins catch their bugs

`faults/unsteady.txt` names fixed cases that cannot fail the checks, each with a steady test of the same bug. A model put each bug back into a copy of the code, and ran its twin once. Three twins passed, and were mended.

| Case | The bug as it was put back | Its twin |
| --- | --- | --- |
| `capability-hides-a-guests-packages` | `ClassFolder` asks `canExecute`. | Failed: the class is not found. |
| `child-jvm-becomes-a-seeder` | `Options` looks for no ancestor. | Failed: `await` passes. |
| `follower-rereads-the-build` | `Origins` knows nothing. | Failed: 4,001 entries come again. |
| `large-pack-delays-saved-entry` | No side feed starts. | Failed: the new entry comes last. |
| `overflow-in-get-fills-the-heap` | `Schedule` from before b89a2c7e | Failed. |
| `slow-disk-never-opens` | `Waits` ignores the kernel's counts. | Failed. It tests `Waits` alone, so it would not notice if `RocksDisk` stopped calling that. |
| `user-dir-refuses-the-statistics` | The absolute path is checked. | Failed. |
| `waiting-request-starves`, `waiting-requests-end-serve` | Requests wait while answers are unread. | Failed by its time limit. |
| `paused-serve-refuses-requests` | Requests and unread answers share one limit. | **Passed**, as its three answers stayed below 32 MiB. It now leaves ten unread and sends a request of 1 MB too, and failed. |
| `one-outage-leaves-peers-at-a-wrong-address` | An address that hung is passed over while another has not. | **Passed.** It gave up before the link had seen the other address close, so both counted as hung. It now waits for that, and failed by its time limit. |
| `probe-overflows-a-recursion` | The tripwire does not ask about access. | **Passed**, also with usual stacks: the code was discarded, but the recursion did not overflow. It now also looks for the discard in HotSpot's log, and failed. |

The code of `PeerLink` and `serve` has changed since their bugs, so those were written anew and not restored. Each mended twin keeps all its earlier checks.
