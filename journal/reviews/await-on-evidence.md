# Review: `await` passes on evidence

By a model that wrote none of the change. It read the code and each changed fault test, and ran real seeders on one node and on three.

## Findings

| Finding | Outcome |
| --- | --- |
| With two cohorts under one name, `await` passed though one cohort's `--while` command had failed. | Fixed, and checked again |
| With options in the environment and a reused name, a deploy with one more argument made `await` fail for good. | Fixed by the author |
| A probe that inherits the options and runs without C2 blocks `await`, though it exits with 0. | Inherited options now need `--program`, which avoids it |
| If the seeder inherits an ignored SIGCHLD, a good `--while` command counts as failed. | It still fails, and now names the cause |

These gave the right answer: a service at its quota; evidence that came while two of three nodes were dead; a retire after the final note; a command that stops the service or is killed; a load test in Java that inherits
the options; a `vouch` for a dead seeder, and then its successor; `--run` with two runs of one build; a malformed `--counter`; a name with quotes and other signs; a service's key; and the `await` of ad5bf258 for a failed seeder.
The small runtime's evidence was only read, not tried.

## Changed fault tests

Scripts that use the new options cannot run on ad5bf258, so they cannot show its bugs there. `await-passes-after-a-full-heap` is unchanged, and fails there as it should.

| Tests | Verdict |
| --- | --- |
| Those that only got `--batch`, `--while`, `--requests` or `--program` | As strict. Each that expects a failure has a source of evidence, so it does not pass merely for the lack of one. |
| The four cases of unseen traffic, `await-passes-for-a-timer-that-reads`, `await-passes-without-access-to-proc` | As strict. They demand a full pass where they asked for a small share. |
| `await-passes-after-a-build-step`, `failed-seeder-undoes-a-stopped-ones-share`, `probe-takes-the-seeders-name`, `reader-passes-for-a-seeder` | As strict. The last one's census part has lost its control, and a reader's `vouch` is checked instead. |
| `await-passes-before-a-late-seeder` | Weaker by itself, as it needs `--run`. The old scenario stays open as `await-without-a-run-passes-early`. |
| `await-passes-beside-a-lone-node`, `cut-off-seeder-loses-its-kept-share` | As strict. They wait for the seeder's note and not for the clock. |
| `await-fails-for-mended-seeder` | Its first rewrite paused `await` and was weaker. It has its old timing again. |

Fifteen cases were first deleted as tests of a sensor. After this review most of their programs came back.

| Deleted case | Verdict |
| --- | --- |
| `await-fails-for-jetty-under-traffic` | Back under its name, and as strict |
| `await-counts-each-way-of-input`, `-fails-for-a-thread-per-request`, `-fails-for-short-threads-in-light-traffic`, `-misses-a-scheduled-pool`, `-misses-uneven-requests` | Rows of `await-fails-for-some-traffic`, and as strict |
| `await-passes-after-a-jcmd`, `-for-a-busy-timer`, `-for-a-neighbours-connections`, `-for-a-timers-threads`, `-for-tls-health-checks` | Rows of `await-passes-for-idle-seeder`. Each is watched for only 10 s, but must say that it waits for its command, and no code depends on the time any more. Accepted. |
| The old body of `await-passes-for-idle-seeder`, `await-counts-short-connections`, `await-passes-for-timer-on-event-loop` | Their programs are gone. `await-misses-a-shared-event-loop` still sends short connections to Netty, and two cases still have a timer. Accepted, since nothing looks at threads or sockets now. |

## After `--program` became required

These changes were read, and not run.

| Test | Verdict |
| --- | --- |
| `step-outlasts-the-while-command` | Stricter. It waits for the step's final note, and demands the advice. |
| `probe-that-cannot-seed-blocks-await`, `probe-takes-the-seeders-name` | As strict under the new rule. Their old form, a service with inherited options and no `--program`, is now refused rather than made to pass; the case above checks that refusal. |
| `under_load` | Accepted. Its load now outlasts the command, and `await-ignores-its-evidence` still covers a seeder that is idle afterwards. |
