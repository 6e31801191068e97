import os
import subprocess
import time
from pathlib import Path

from rig import WORK, Clients, Rig, case, could_not_run

FOLLOWERS, ROUNDS = 400, 3


def ip(words):
    subprocess.run(["ip", *words.split()], check=True)


def ticks():
    mine = {f"cpu{number}" for number in os.sched_getaffinity(0)}
    rows = [[*map(int, line.split()[1:9])] for line in open("/proc/stat") if line.split()[0] in mine]
    return sum(row[3] + row[4] for row in rows), sum(map(sum, rows))


def is_late(publisher, followers):
    """The followers' host has no route for 8 s. An entry is saved once it has one again."""
    for verb in "add", "del":
        for way in "from", "to":
            ip(f"rule {verb} pref 1 {way} 127.0.1.1 unreachable")
        time.sleep(8 if verb == "add" else 0)
    idle, total = ticks()
    (digest,) = publisher("publish", "pay", "*", 1, 100)
    time.sleep(3)
    later = ticks()
    time.sleep(3)
    saved = next(float(line.split()[1]) for line in publisher.lines() if line.startswith("saved") and digest in line)
    waits = [float(line.split()[1]) - saved for line in followers.lines() if line.startswith("got") and digest in line]
    waits = sorted(waits + [float("inf")] * (FOLLOWERS - len(waits)))
    busy = 100 - 100 * (later[0] - idle) / (later[1] - total)
    print(
        f"got:      {sum(ms > 2000 for ms in waits)} late; median {waits[FOLLOWERS // 2]:.0f} ms, last {waits[-1]:.0f} ms; cores {busy:.0f}% busy"
    )
    return waits[-1] > 2000 if busy < 85 else could_not_run("the cores are too busy")


def main():
    ip("link set lo up"), ip("rule add pref 2 lookup local"), ip("rule del pref 0")
    subprocess.run(
        ["gcc", "-shared", "-fPIC", "-o", WORK / "source.so", Path(__file__).with_name("source.c")], check=True
    )
    r = Rig(5)
    publisher = Clients(r, "128m")
    publisher("publish", "pay", "*", 5, 100)
    os.environ["LD_PRELOAD"] = str(WORK / "source.so")
    followers = Clients(r)
    del os.environ["LD_PRELOAD"]
    for _ in range(FOLLOWERS):
        followers("following", "pay")
    time.sleep(6)
    print(
        f"== control: all five nodes run\nexpected: all {FOLLOWERS} followers have the entry within 2000 ms of its save"
    )
    if sum(is_late(publisher, followers) for _ in range(ROUNDS)) >= 2:
        could_not_run("the control failed")
    r.kill(3, 4)
    print("== two of five nodes are dead\nexpected: the same")
    return sum(is_late(publisher, followers) for _ in range(ROUNDS)) >= 2


case(main)
