import contextlib
import signal
import subprocess
import time
from pathlib import Path

from rig import FAR, HERE, JAVA, NEAR, Clients, Rig, case, could_not_run, fingerprint
from votes import faults_before_a_vote


def old_launcher():
    return subprocess.check_output([HERE.parent / "release", "e0f0cbc"], text=True).strip()


def publish_as_old(r, old, build):
    """Today's clients do not talk to its nodes."""
    program = "-cp", Path(old).parent / "lib/instance.jar", Path(__file__).with_name("OldPublisher.java")
    said = subprocess.check_output([JAVA, *program, r.cache(NEAR, None), r.key, fingerprint(build)], text=True)
    assert said.strip() == "SAVED", said


def trial(r, c, old, build, faults, retire):
    """Rolls back, saves and pins, and upgrades again. Returns whether all went well."""
    new = r.cli
    assert c("publish", build, "first", 1, 100)
    time.sleep(3)
    if retire:
        faults.append(lambda: r.send(signal.SIGSTOP, 2))
        done = r.admin("retire", fingerprint(build), group=FAR)
        print("  retire, as node 2 hangs before its vote:", done.returncode, done.stderr.strip().partition("); ")[2])
        if "may yet be retired" not in done.stderr:
            could_not_run("the retire did not come to its vote")
    r.kill(*r.members)
    r.cli = old
    r.restart(*r.members)
    publish_as_old(r, old, build)
    assert r.admin("pin", fingerprint(build)).returncode == 0
    r.cli = new
    print("  on e0f0cbc, an entry is saved and the build is pinned")

    readies = []
    for slot in r.members:
        r.kill(slot, how=signal.SIGTERM)
        r.start(slot)
        end = time.time() + 60
        while r.get(slot, "/live")[0] != 200 and time.time() < end:
            time.sleep(0.1)
        with contextlib.suppress(TimeoutError):
            r.ready(slot, seconds=10 if retire else 60)
        readies.append(r.get(slot, "/ready")[1].strip())
    r.ready(*r.members)
    time.sleep(2)
    _outcome, _ms, *digests = c("fetch", build, "later", 10_000)
    kept = len(digests) == 1
    print("  expected: each upgraded node gets ready, and the entry is there")
    print(f"  got:      {readies}, {kept}")
    return kept and readies == ["ready"] * 3


def main():
    old = old_launcher()
    r = Rig(3, proxies=True)
    faults = faults_before_a_vote(r)
    c = Clients(r, "128m")
    print("control, with no retire:")
    if not trial(r, c, old, "control", faults, False):
        could_not_run("the control failed")
    print("after a retire that failed:")
    return not trial(r, c, old, "pay", faults, True)


case(main)
