# Relays, attached AOT caches and the record

A model that wrote none of these changes read them for about ten minutes. It did not read the record's new checks or the lab's new herds.

| Finding | Weight |
| --- | --- |
| A relay compared an instance's spelling of a node with the members' own names. Under the Helm chart those differ by a domain, so it would learn no member. | Instances read from the nodes instead. |
| A relay read the members only from ready nodes, so one that was given only a removed node learned none. | The same |
| A relay took on a member only once an instance named it. Under one name for all nodes, no starting instance does. | The same, where the nodes' packs differ |
| An unnamed build that is retired and seeded again after a rollback counts as its service's newest. | A later release can then expire, once it is unused for the policy's time. |

Three tests were changed, and each is as strict as before. `ServingTest` now waits for its premise. The fake relays of `relay-serves-a-pack-once` keep their limits, and the silent one lives on as a further fake.
In the record's checker, the rule for late answers was only split into three methods.
