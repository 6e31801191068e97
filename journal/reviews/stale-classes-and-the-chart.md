# Review of stale classes and the Helm chart

A model that had not written them tried 65e52a93, cdfd1570 and 67066a57 as a user, at 3a200831. The tables say how things stood at that commit, and the last section what became of each finding.

## A stale class in the small runtime

One program has 39 shapes of code. After it was compiled, `Wheel` stopped extending `Part` and implementing its interfaces, `Oops` stopped being a throwable, and an interface became a class.
Before that change all 39 print what `java` 25 prints. After it **30 do**: stale superclasses, subclasses and interfaces, lambda bodies, bridges, enums, records, arrays, `Class.forName`, and a second use after the first has failed.

| Shape | `java` | The guest |
| --- | --- | --- |
| An uncalled method has `catch (Oops e)` | `VerifyError` | Runs the class. `TypeFlow` does not check a handler's type. |
| An uncalled method has `Part p = new Wheel()` before a branch, or `b ? new Wheel() : new Part()`, and never uses it as a `Part` | `VerifyError` | Runs the class. `java` checks stack map frames, and `TypeFlow` only uses. |
| `A::go`, `A::new` or `A::n`, where `A` is stale | `VerifyError` where the reference is made | Throws it only if the reference is called |
| A lambda, capturing or not, of an interface with a stale static method | `InternalError` where the lambda is made | Runs the lambda |
| The same with a stale default method | `InternalError` | `VerifyError`, and `NoClassDefFoundError` from then on |

The cache changes none of this. Each shape ran 3,000 times in a cold start, a warm one with 45 installs, and a warm one of a prepared build with 49. All three printed the same bytes.

## The chart

It ran with Helm on a real API server and its controllers. No pod ran here; `helm-chart-rolls-out` was read and not repeated.

| Tried | Result |
| --- | --- |
| Install, add a service, roll back | Works, and a stored key stays. |
| A release's name that is too long, has a dot or starts with a digit; a missing namespace; a number among the options | Each gets an error that names the cause. |
| A second release in another namespace | **It takes over annotated pods:** one with the first release's key got the second's addresses. The policy selects neither release nor namespace. |
| "Install another release for another size", with the same services | **Fails,** as the first release owns the secrets. |
| `nodes.count` from 5 to 3, with `--force-conflicts`, while the StatefulSet is scaled to 0 | **The guard lets it pass,** over the old volumes. |
| An empty annotation, a volume `fleetwarm-key`, or a container or init container `fleetwarm` | **The pod is rejected,** though the policy says that a pod which cannot be changed starts as it is. |
| The runbook's loop of evictions, to which the page links (read only) | It names the namespace `default` and retries for ever. The page installs into `fleetwarm`. |
| `opt-in.yaml` on a container with `LD_PRELOAD` in its `env` | It replaces that value, where the annotation extends it. |
| A container's own `FLEETWARM_OPTIONS` | `--auto-seed` is gone, which the page does not say. |
| A container with `envFrom` | The policy sets all its variables in `env`, which wins. The page says so only of `LD_PRELOAD`. |
| An upgrade of `nodes.storage` | The API server refuses it. `values.yaml` does not say that it is fixed. |
| A second `kubectl apply` of a bare pod with its own `LD_PRELOAD` | Refused, as the pod now has that variable twice. |

The case's step for expiry shows that the Job reads its policy and reaches the nodes. No build expires in it.

## Changes to tests

`deployment-files-run` is **as strict**. Its assertions, limits and `Shop.java` are unchanged, and the moved script keeps the same namespaces and exit status. Aliases of hosts are empty unless a case asks for them.
It passed, and it failed with status 1 on a copy of the installation whose `kubernetes.yaml` names a wrong key file.

## After ba864009

The same trials were repeated on the mended chart. A second release with the annotation on is now refused, the guard on `nodes.count` holds at 0 replicas, and the four rejected pods are admitted unchanged.
The page and `values.yaml` now name the evictions' namespace, `opt-in.yaml`'s `LD_PRELOAD`, `--auto-seed`, `envFrom` and the fixed storage; those behave as before. Two releases still cannot share a service, and the chart no longer advises it.
The second `kubectl apply` still fails, and no page says so. The nine stale shapes are not fixed, and are now a known issue (`small/stale-handler-is-not-refused`).
That commit also changed `helm-chart-rolls-out`: one expected message follows the new wording, and three checks are new. It is as strict.
