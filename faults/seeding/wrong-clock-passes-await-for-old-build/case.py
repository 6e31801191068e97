import os
import subprocess
import sys
import time

from rig import Rig, broken, until

r = Rig(sys.argv[1], nodes=1)
source, shim = os.path.dirname(os.path.abspath(__file__)) + "/behind.c", r.work + "/behind.so"
subprocess.run(["gcc", "-shared", "-fPIC", "-o", shim, source]).returncode == 0 or broken("gcc failed")
r.up()


def seed_again(version, name, **clock):
    """Seeds a release, and then starts a seeder of another fingerprint under its name. No traffic comes."""
    r.seed(version, name, "--batch")
    r.names().get(name) or broken("nothing was seeded")
    time.sleep(1)
    java = ["-XX:MaxInlineLevel=14", *r.build(version), "120000", "idle"]
    seeder = r.spawn("seeder", "java", "--seed", "--batch", "--name", name, "--", *java, **clock)
    until(lambda: sum(name in build["names"] for build in r.status()["builds"]) == 2, 40) or broken("no second build")
    code, said = r.run("await", "--name", name, "--timeout", "2s")
    seeder.kill()
    print("expected: await gives 1\ngot:      await gives %d: %s" % (code, said))
    return code


print("== control: both clocks are right")
seed_again(1, "pay-1") == 1 or broken("the control failed")
print("== the new seeder's clock is ten minutes behind")
sys.exit(int(seed_again(2, "pay-2", LD_PRELOAD=shim) == 0))
