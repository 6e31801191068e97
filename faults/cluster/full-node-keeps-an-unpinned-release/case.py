import os
import shutil
import subprocess
import sys
import time

from rig import Rig, broken, until

BUILDS = "shop-1/intel", "shop-2/intel", "shop-2/amd"
r = Rig(sys.argv[1], nodes=3)
r.env["FLEETWARM_JAVA_OPTS"] = "-XX:TieredStopAtLevel=1"  # For less CPU time.
os.mkdir(r.data(0))
if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=700m", "disk", r.data(0)]).returncode:
    broken("no file system of its own")


def builds(name):
    return [build for build in r.status()["builds"] if build["entries"] and name in build["names"]]


def has_the_pins():
    return len({node["stored_bytes"] for node in r.status()["nodes"]}) == 1


def insist(*words):
    until(lambda: r.run(*words)[0] == 0, 120, 1) or broken(" ".join(words) + " failed")


def save(entries, builds):
    home = os.path.dirname(r.launcher)
    home += "/target/fleetwarm" if os.path.exists(home + "/pom.xml") else ""
    source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "Save.java")
    java = "-Xmx256m", "-XX:TieredStopAtLevel=1", "-cp", home + "/lib/tools/*", source
    status, said = r.run(*java, str(entries), *builds, launcher=os.environ["JAVA_HOME"] + "/bin/java", timeout=600)
    status == 0 or broken("not all was saved: " + said)


def retires(title, name):
    end = time.time() + 120
    status, said = r.run("retire", name)
    while status and "is pinned" not in said and time.time() < end:
        status, said = r.run("retire", name)
    left = [build["pinned"] for build in builds(name)]
    print(f"== {title}\nexpected: after an unpin, retire drops every build")
    print(f"got:      {len(left)} stay, of which status calls {sum(left)} pinned; retire gives {status}: {said}")
    left and "is pinned" not in said and broken("the retire failed for another reason")
    return not left


try:
    r.up()
    save(1, BUILDS)
    for name in "shop-1", "shop-2":
        insist("pin", name)
    until(has_the_pins, 120) or broken("the node did not copy the pins")
    with open(r.data(0) + "/filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(r.data(0)).free - (5 << 20))
    r.stop(0)
    save(24, BUILDS[1:])
    r.start(0)
    until(lambda: r.get(0, "/ready")[0], 120) or broken("the full node did not start")
    for name in "shop-1", "shop-2":
        insist("unpin", name)
    results = [retires("control: a release of one build", "shop-1"), retires("a release of two builds", "shop-2")]
    sys.exit(int(not all(results)))
finally:
    subprocess.run(["umount", "-l", r.data(0)])
