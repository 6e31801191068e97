import os
import sys

from rig import JVM, Rig, broken

SOURCE = os.path.dirname(os.path.abspath(__file__)) + "/Start.java"


def rollout(where, offset):
    r = Rig(sys.argv[1], nodes=1, offset=offset)
    r.up()
    r.run("-d", "classes", SOURCE, launcher=os.environ["JAVA_HOME"] + "/bin/javac")
    run = ["--name", "job", "--run", "1"]
    status, said = r.run("java", "--seed", "--batch", *run, "--", *JVM, "-cp", "classes", "Start", where, timeout=900)
    if status:
        broken(said)
    status, said = r.run("await", *run, "--timeout", "10s")
    has_code = r.run("inspect", "--name", "job", "Start$Job.price")[0] == 0
    print(f"== the job runs {where}\nexpected: await fails, or the job has code")
    print(f"got:      status {status} ({said}), code {has_code}")
    r.close()
    return status, has_code, "another JVM" in said


if rollout("here", 0) != (0, True, False):
    broken("the control failed")
sys.exit(int(not rollout("apart", 1) == rollout("in-a-group", 2) == (1, False, True)))
