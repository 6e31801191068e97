import signal
import subprocess
import time
from pathlib import Path

from rig import JAVA, WORK, Clients, Rig, case, could_not_run, spawn

FOLLOWERS, SHOP = range(5), ["-XX:+UseSerialGC", "-Xmx128m", "-cp", WORK / "shop", "Shop"]


def is_late(hangs):
    """Node 0 is away all along. The other two lose each other for 12 s, and are then a ready majority again."""
    r = Rig(3, proxies=True)
    c, log = Clients(r, "256m"), r.work / "instance.log"
    assert r.admin("java", "--seed", "--batch", "--name", "pay-1", "--", *SHOP, 0).returncode == 0
    java = [r.cli, "java", "--cache", r.cache(), "--key-file", r.key, "--name", "pay-1", "--", *SHOP, 120_000]
    instance = spawn(*java, stdout=subprocess.PIPE, stderr=log.open("w"))
    c("publish", "blue", "*", 1, 100)
    for follower in FOLLOWERS:
        c("watch", follower, "blue")
        assert c("booted", follower, 10_000) == ["true"]
    instance.stdout.readline()
    r.send(signal.SIGSTOP, 0) if hangs else r.kill(0)
    time.sleep(3)
    r.shape([1], [2], cut=True)
    time.sleep(12)
    r.heal()
    r.ready(1, 2)
    time.sleep(2)  # More than the longest pause between two tries.

    (digest,) = c("publish", "blue", "*", 1, 100)
    revoke = spawn(
        r.cli, "revoke", "pay-1", "--cache", r.cache(), "--key-file", r.key, stdout=subprocess.PIPE, text=True
    )
    assert revoke.stdout.readline().startswith("revoked")
    saved = time.time()
    while "is revoked" not in log.read_text() and time.time() < saved + 20:
        time.sleep(0.05)
    kept = time.time() - saved
    delays = [c("delays", follower, 15_000, digest)[0] for follower in FOLLOWERS]
    print("expected: a saved entry comes within 2000 ms, and revoked code goes within 2 s")
    print(f"got:      the entry came after {', '.join(delays)} ms")
    print(f"          the instance heard of the revocation {kept:.1f} s after it was saved")
    print(f"          revoke gave {revoke.wait()}:", "; ".join(revoke.stdout.read().splitlines()))
    instance.kill()
    c.close()
    r.close()
    return kept > 2 or any(delay == "never" or int(delay) > 2500 for delay in delays)


def main():
    subprocess.run([JAVA.with_name("javac"), "-d", WORK / "shop", Path(__file__).with_name("Shop.java")], check=True)
    print("== control: the third node is dead, and its port refuses")
    if is_late(hangs=False):
        could_not_run("the control failed")
    print("== the third node hangs, as a machine that is gone does")
    return is_late(hangs=True)


case(main)
