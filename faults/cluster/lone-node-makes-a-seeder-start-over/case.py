import subprocess
import time
from pathlib import Path

from rig import JAVA, Rig, case, could_not_run, spawn


def seeder(r, log, *arguments):
    cache = "--cache", r.cache(), "--key-file", r.key
    java = "-XX:+UseG1GC", "-Xmx256m", "-cp", r.work / "classes", "Till", *arguments
    return spawn(
        r.cli, "java", "--seed", "--while", "true", "--name", "till", *cache, "--", *java, stderr=open(log, "w")
    )


def main():
    r = Rig(3)
    subprocess.run(
        [JAVA.with_name("javac"), "-d", r.work / "classes", Path(__file__).with_name("Till.java")], check=True
    )
    assert seeder(r, r.work / "first.log").wait() == 0
    assert r.admin("retire", "till").returncode == 0  # Once, before the seeder that counts starts.
    log = r.work / "seeder.log"
    seeder(r, log, "serve")

    def starts_over(seconds):
        deadline = time.time() + seconds
        while time.time() < deadline and log.read_text().count("was retired") < 2:
            time.sleep(0.5)
        return log.read_text().count("was retired")

    deadline = time.time() + 90
    while r.admin("await", "--name", "till", "--timeout", "0s").returncode != 0:
        assert time.time() < deadline
    r.wipe(2)
    r.restart(2)
    if starts_over(12):
        could_not_run("the control failed:", log.read_text())
    print("control, a node is replaced with all three in --peers: the seeder goes on")
    r.wipe(2)
    members, r.names = r.names, r.names[2:]
    r.start(2, member=0)
    r.names = members
    r.ready(2)
    times = starts_over(60)
    print(f"with only itself in --peers: expected the same, got {times} fresh starts")
    print(log.read_text(), end="")
    return times > 0


case(main)
