import subprocess
import time
from pathlib import Path

from rig import JAVA, NEAR, Rig, case, could_not_run, spawn


def seeder(r, name):
    cache = "--cache", r.cache(), "--key-file", r.key
    guest = "-cp", r.work / "classes", "Till"
    return spawn(
        r.cli, "replay", "--seed", "--name", name, *cache, *guest, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL
    )


def passes_for_an_idle_seeder(r, name, title):
    idle = seeder(r, name)
    deadline = time.time() + 120
    while time.time() < deadline and "waits for" not in r.admin("await", "--name", name, "--timeout", "0s").stderr:
        time.sleep(0.2)
    gate = r.admin("await", "--name", name, "--timeout", "3s")
    idle.kill()
    print(f"{title}: expected await to exit with 1, got {gate.returncode}: {(gate.stdout + gate.stderr).strip()}")
    return gate.returncode == 0


def main():
    r = Rig(3, proxies=True)
    source = Path(__file__).with_name("Till.java")
    subprocess.run([JAVA.with_name("javac"), "--release", "17", "-d", r.work / "classes", source], check=True)
    for name in "first", "second":
        seeder(r, name).communicate(b"request\n" * 20_000)
        assert r.admin("await", "--name", name, "--timeout", "0s").returncode == 0
    r.shape([NEAR], [0, 1], delay=0.2)  # Node 2 is the nearest.
    if passes_for_an_idle_seeder(r, "first", "control, all three in --peers"):
        could_not_run("the control failed")
    r.wipe(2)
    members, r.names = r.names, r.names[2:]
    r.start(2, member=0)
    r.names = members
    r.ready(2)
    return passes_for_an_idle_seeder(r, "second", "node 2 has only itself in --peers")


case(main)
