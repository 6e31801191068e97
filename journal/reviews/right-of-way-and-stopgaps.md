# A review of the right of way, stopgaps and chosen seeders' AOT caches

A model that wrote none of them read these changes, and those to a pack's order and to the start ahead of OpenTelemetry. It found no wrong answer. Only the first finding was run.

- **A thread naps although others take the core.** We ran six threads that spin in compiled code on one core, and then called 3,000 fresh methods in 400 rounds. The worst round took 102, 146 and 132 ms with the right of way, 34, 66 and 74 ms
  without, and 58, 81 and 50 ms under plain `java`. The totals were 232 to 392, 136 to 263, and 269 to 312 ms. Naps end if the installer makes no step, but not if they win it no time.
- **Each `--auto-seed --aot` start without a cache leaves a list of classes and a recipe for a day.** A service that restarts in a loop can so fill a small volume.
- **Drafts are removed by their age alone.** An instance that is chosen after more than a day may have lost its recipe to another start.
- **The doctor does not start ahead of OpenTelemetry,** so it differs from a real start there.
