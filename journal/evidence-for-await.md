# `await` passes on evidence

## The problem

A seeder inferred from CPU time, reads and sockets whether it had traffic, told a rising share, and took that back if it failed. This gave 37 bug files, and eight open cases. Each sensor that ended one
false pass made a false failure: a timer that reads a file looks like a queue's consumer, and a Unix socket shows nothing. A seeder that died of a full heap had no memory to take its share back.

## The design

Somebody vouches for the traffic. The seeder then drains C2, saves, and writes one final note. Nothing is said early, so nothing is taken back. The one exception is a seeder that finds later that it cannot seed.

Each run writes a few `RUN` notes, whose states only advance (`protocol/Run`). `node/cli/Seeding` is the whole decision, as a function of those notes. The first note says which evidence the run waits for, so `await` can fail at once when there is none.

## Options

No option was timed; they differ in what can go wrong.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who runs `--while`? | The agent, with `posix_spawn`. It works by every way in, and the service keeps its process id. | The launcher would have to stay as a parent, and `JDK_JAVA_OPTIONS` has none. |
| Does the seeder stop after the command? | No. A Deployment would restart it, and it has live traffic. | Stopping it, as `prepare --while` does |
| How is a request counted on the stock JVM? | By the service's own metric, which a child JVM reads | HotSpot's counters stop once C2 compiles or inlines a method. Weaving a counter in makes the handler unfit for sharing. HTTP inside the service would load its JDK classes. |
| How does `vouch` reach the seeder? | As a note in the feed, so it works from another machine | A signal or a file needs access to the pod. |
| Which run counts? | The latest to start, or a twin of its build that finishes after that start | Only the latest: with two replicas, one idle pod blocks the deploy. |
| Which program is the service? | One with options on its command line, or that `--program` names. | The only one that has not exited with 0 may be a build step. A listening socket is a sensor again. A digest of the arguments would let readers guess a password, so they are only counted. |

## Wrong guesses

- We meant to delete every wait. But in `seeder & await` under a name that is used again, `await` often looks before the seeder has reported, and finds the last run's answer. That would have brought back
  `await-passes-for-old-fingerprint` and `await-fails-for-mended-seeder`. So an answer that is older than `await` is held for 10 s, or 5 s if an option is missing, unless `--run` names the run. A fresh answer is never held.
- We hoped that a token would close `await-passes-before-a-late-seeder` by default. It cannot: `await` must be told the token. [The proof](bugs/await-passes-before-a-late-seeder.md) stands for the short form.
  Letting each final note pass only once does not help, since a reader's key cannot mark it, and the first deploy may have had no `await`.
- At first any two seeders of one build and name were twins. A model reviewer showed that one cohort then passed for another that had failed. Each cohort is now judged by itself.
- Rounds could not go entirely. During an upgrade, old seeders and an old `await` meet on new nodes, and that `await` would pass on a withdrawn share. So nodes still order old shares by their round.

## What remains

Evidence is only as good as who gives it. `--while true` vouches for an idle service. At first a program with inherited options counted if it was the only one left. Then `--while "sleep 30"` vouched for a build step, which leaves the notes of a lone service. So `--program` is now demanded.

## For seeders that choose themselves

A run with no source of evidence publishes as any other, and one with no name writes no `RUN` note. `CacheOptions.startSeeding` is the one place where a process becomes a run.

## The cases

Seven cases showed that some shape of traffic went unseen, and eight that some idle work passed for traffic. With no sensor they all test the same two lines, so we first deleted them. The reviewer objected that a user still meets those programs.
Jetty's case is back, and most of the others are rows of `await-fails-for-some-traffic` and `await-passes-for-idle-seeder`. An idle row lasts 10 s, where a sensor needed minutes to be fooled. `await-ignores-its-evidence` and `await-ignores-a-guests-evidence` try each source, and its failure, on both runtimes.
