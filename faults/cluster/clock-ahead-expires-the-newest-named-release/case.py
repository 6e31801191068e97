import os
import subprocess
import sys
import time

from rig import Rig, broken

r = Rig(sys.argv[1], nodes=1)
source, shim = os.path.dirname(os.path.abspath(__file__)) + "/ahead.c", r.work + "/ahead.so"
subprocess.run(["gcc", "-shared", "-fPIC", "-o", shim, source]).returncode == 0 or broken("gcc failed")
r.up()
open(r.work + "/policy", "w").write("* unused-for 2s\n")


def is_kept(service, **clock):
    """Release 2 is seeded and awaited, and its rollout is held back while release 1 goes on running."""
    r.run("keygen", "--service", service, service + ".key")
    key = {"FLEETWARM_KEY_FILE": "%s/%s.key" % (r.work, service)}
    r.seed(1, service + "-1", "--batch", **key, **clock)
    r.seed(2, service + "-2", "--batch", "--run", "7", **key)
    r.names(**key).get(service + "-1") or broken("release 1 was not seeded")
    r.run("await", "--name", service + "-2", "--run", "7", "--timeout", "20s", **key)[0] and broken("await failed")
    r.instance(1, 2500, **key)
    time.sleep(1)
    print(r.run("expire", "--policy", "policy", **key)[1])
    kept = r.names(**key).get(service + "-2", 0) > 0
    print(
        "expected: the build that was named, seeded and saved last is kept\ngot:      it is",
        "kept" if kept else "retired",
    )
    return kept


print("== control: all clocks are right")
is_kept("shop") or broken("the control failed")
print("== the clock of release 1's seeder was an hour ahead")
sys.exit(int(not is_kept("pay", LD_PRELOAD=shim)))
