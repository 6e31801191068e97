import os
import signal
import subprocess
import sys
from pathlib import Path

from rig import Rig, broken, release
from warmth import Checks, is_warm

HERE = Path(__file__).resolve().parent
r, expect = Rig(sys.argv[1]), Checks()
old = release(sys.argv[2])


def load(launcher, prefix):
    home = Path(launcher).parent
    jar = (home / "target/fleetwarm" if (home / "pom.xml").exists() else home) / "lib/instance.jar"
    java = [os.environ["JAVA_HOME"] + "/bin/java", "-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"]
    source = HERE / "Load.java"
    if launcher == old:  # It has CacheAdmin in another package.
        source = Path(r.work, "Load.java")
        source.write_text((HERE / "Load.java").read_text().replace("fleetwarm.client.admin.", "fleetwarm.client."))
    command = [*java, "-cp", jar, source, prefix]
    r.children.append(subprocess.Popen(command, env=r.env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
    return r.children[-1]


def check(stage):
    for age, (launcher, clients) in releases.items():
        print(file=clients.stdin, flush=True)
        expect(f"{stage}, {age} clients", clients.stdout.readline().strip(), "whole")
        expect(f"{stage}, {age} status", list(r.names(launcher=launcher)), ["v1"])
        if expect.wrong:
            expect.finish()


r.up(launcher=old)
reader = {"FLEETWARM_KEY_FILE": r.work + "/reader.key"}
r.run("keygen", "--reader", "reader.key", launcher=old)
r.seed(1, "v1", launcher=old)
r.run("pin", "v1", launcher=old)[0] == 0 or broken("the old release pinned nothing")
releases = {"old": (old, load(old, "old")), "new": (r.launcher, load(r.launcher, "new"))}
check("before the upgrade")
for i in range(3):
    r.stop(i, signal.SIGKILL if i == 1 else signal.SIGTERM)
    check(f"node {i} is down")
    r.start(i)
    expect(f"node {i} is ready", r.ready(seconds=120), True)
    check(f"node {i} is upgraded")
    expect("it has set its store aside", os.path.exists(r.data(i) + "/damaged"), False)

expect("an old instance starts warm", is_warm(r, 1, launcher=old, **reader), True)
expect("the old pin holds", "is pinned" in r.run("retire", "v1")[1], True)
r.seed(2, "v2")
expect("a new instance starts warm with the old reader's key", is_warm(r, 2, **reader), True)
expect.finish()
