# Review of controls and `savings`

By a model that wrote none of it. The machine was overloaded, so no timing was judged.

## Found and fixed

Each has a unit test that failed before.

- **The slowest builds got no verdict.** Saturated instances at 60% or 25% of the speed had a load like no control's, so 0 of 1,000 simulated fleets were called slow. Busy instances are now also alike by their CPU time, and at least 990 are found. Sound fleets still raise at most 2 alarms in 1,000.
- **One service could fill a node's room for reports,** and no other's new instances were then measured. Each now gets at most half of what the others leave.
- **Absurd reports made an interval infinite,** which JSON cannot hold.

## Found and left

- The size of a build is one node's count, times the nodes. 60 clients that all preferred one of three nodes heard counts that give 1.6 controls, and none when they were spread. The manual now says so.
- A control installs code until its pack has come: 81 and 89 methods of a service that was already hot. It then ran none. The manual now says so.
- If the page of `--counter` hangs and outlives the service, the child JVM keeps the service's standard error open for up to 10 s. The service's own exit took 0.07 s.

## What held

- 800 clients that started at once on three nodes heard counts that give 27 controls, against 17 in a rollout.
- On JDK 21, a control and a warm instance reported, and `revoke --expect 3` counted the control. No thread of the agent loaded a class of the JDK.
- A node of cd585b2e refused 16 reports, counted them as bad requests, and logged nothing. Instances beside such nodes stayed warm.
- An instance with a dead cache drew no lot. One that was chosen to seed before it heard a count became a seeder, and no control.
- `await` passed beside a control. A control whose heap was full for 25 s stayed one, and said so a second time.
- A counter with no listener left no descriptor or line in a minute. Unknown, empty and surplus names gave clear errors.
- By reading: a report holds only numbers, a control lifts the bans on inlining and gives back a seeder's place, and steady churn keeps about eight controls.

## The tests

`savings-miss-a-slow-build` passed in 157 s on four overloaded cores. Two of its checks looked once at a verdict that is unknown again while starved instances fall behind. They now wait for one, as the checks around them do, and ask for the same figures. `dashboard-shows-a-real-fleet` lost only the check of a deleted panel.

## Not checked

Relays, days of real churn, and any fleet of 100 real JVMs.
