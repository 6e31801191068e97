import os
import signal
import sys
import time

from rig import Rig, broken, until

BUILDS = 200
r = Rig(sys.argv[1])
home = os.path.dirname(r.launcher)
home += "/target/fleetwarm" if os.path.exists(home + "/pom.xml") else ""
load = ["-Xmx1g", "-cp", home + "/lib/instance.jar", os.path.dirname(os.path.abspath(__file__)) + "/Load.java"]
java = os.environ["JAVA_HOME"] + "/bin/java"
r.up()
t = time.time()
code, said = r.run(*load, "fill", str(BUILDS), "4000", launcher=java, timeout=900)
code and broken(said)
print("saved %d builds of 4,000 entries in %.0f s" % (BUILDS, time.time() - t), flush=True)
r.spawn("probe", *load, "probe", launcher=java)
until(lambda: "start " in r.log("probe"), 60) or broken(r.log("probe"))


def slowest(since):
    rows = [line.split() for line in r.log("probe").splitlines() if line.startswith(("start ", "fetch "))]
    rows = [row for row in rows if int(row[1]) >= since * 1000]
    return {
        kind: max(int(row[2]) if row[3] == "true" else 90_000 for row in rows if row[0] == kind)
        for kind in ("start", "fetch")
    }


time.sleep(4)
since = time.time()
r.stop(2, signal.SIGKILL)
time.sleep(5)
control = slowest(since)
print("control, one member of three is dead; the slowest in ms:", control)
max(control.values()) < 2000 or broken("the control is late")
since = time.time()
r.addresses.append("127.0.0.1:%d" % (int(r.addresses[2].split(":")[1]) + 1))
r.start(3)
code, said = r.run("members", "add", r.addresses[3], timeout=700)
code and broken(said)
time.sleep(5)
got = slowest(since)
print("during 'members add'; expected under 2000 ms, got:", got)
sys.exit(0 if max(got.values()) < 2000 else 1)
