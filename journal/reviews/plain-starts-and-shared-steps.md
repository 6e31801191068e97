# Counting plain starts, and the steps that cases share

A model that had not written these changes read them, and ran one experiment.

| Change | Finding |
| --- | --- |
| 84af8fd5 shares steps among cases | As strict. Each moved step has its former limits, sleeps and workload. The two cases that now run another's script had differed from it only in a comment. |
| f93e1e37 has one stand-in for the kubelet | As strict. The 300 s, the mode and keys of secrets, and the check that a box still runs are all kept. |
| 4ccb8091 only reports `child-jvm-becomes-a-seeder` | The new case demands the child's own refusal and a failing `await`, and adds a control in which the helper does seed. So it is as strict for that bug. No failing check bounds the child's time any more. |
| 9e1fe9d8 counts plain starts: the node | A stranger can add at most 501 services of nine causes each, and only names that match a pattern become labels. |
| The launcher | Where the JVM is a container's first process, the process that tells a node became its child, and stayed as a zombie. On JDK 17, `ProcessHandle.current().children()` then counted 1, and 0 under plain `java`. d2290bd7 closed that. |

The Helm chart was not run.
