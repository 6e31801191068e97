import os
import sys
import time

from rig import Rig, broken, until

r = Rig(sys.argv[1], nodes=1)
r.up()
home = os.path.dirname(r.launcher)
home += "/target/fleetwarm" if os.path.exists(home + "/pom.xml") else ""


def trial(version, name, exported):
    """A seeder starts through LD_PRELOAD, and gets no traffic. The operator looks at it, and waits."""
    way = {
        "LD_PRELOAD": home + "/lib/libfleetwarm.so",
        "FLEETWARM_OPTIONS": "--seed --batch --program * --name " + name,
    }
    seeder = r.spawn(name, *r.build(version), "90000", "idle", launcher=os.environ["JAVA_HOME"] + "/bin/java", **way)
    until(lambda: name in r.names(), 20) or broken("the seeder did not name its build")
    time.sleep(3)
    shell = way if exported else {}
    r.run("explain", "--pid", str(seeder.pid), **shell)
    r.run("status", **shell)
    code, said = r.run("await", "--name", name, "--timeout", "3s")
    print("await: status %d, %s" % (code, said))
    print("pin: status %d, %.70s" % r.run("pin", name))
    seeder.kill()
    return code


print("== control: only the seeder has the variable")
trial(1, "v1", False) == 1 or broken("the control failed")
print("== 'explain' and 'status' run where it is exported; expected: await fails as before")
sys.exit(int(trial(2, "v2", True) == 0))
