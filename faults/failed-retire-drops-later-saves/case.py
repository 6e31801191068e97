import subprocess
import time

from rig import Clients, FAR, NEAR, Rig, case, could_not_run, fingerprint, spawn


def trial(r, c, build, late_cut):
    c("publish", build, "r", 1, 100)

    def asked():
        return [r.metric(slot, 'request_seconds_count{request="retire"') for slot in r.members]

    def cut():  # The operator is left with node 2. Answers that are on their way still arrive.
        r.shape([2], [0, 1, NEAR], cut=True)
        r.shape([FAR], [0, 1], both=False, cut=True)

    before = asked()
    r.shape(r.members, [FAR], both=False, delay=0.6)
    if not late_cut:
        cut()
    retire = spawn(
        r.cli,
        "retire",
        "--cache",
        r.cache(FAR),
        "--key-file",
        r.key,
        fingerprint(build),
        stderr=subprocess.PIPE,
        text=True,
    )
    while late_cut and retire.poll() is None and not all(a > b for a, b in zip(asked(), before)):
        time.sleep(0.02)
    cut()
    said = retire.communicate()[1]
    if retire.returncode == 0:
        could_not_run("the partition came too late")
    for slot in 0, 1:
        r.routes[FAR, slot].point_at(r.ports[slot])  # What was held up for the majority is lost.
    (digest,) = c("publish", build, "later", 1, 100)
    pinned = r.admin("pin", fingerprint(build), at=[0, 1]).returncode == 0
    there = digest in c("fetch", build, digest, 5000)
    r.heal()
    time.sleep(4)
    kept = digest in c("fetch", build, digest, 5000)
    print("partition during the retire:" if late_cut else "control, partition before the retire:", said.strip()[:90])
    print(f"  then saved {there} and pinned {pinned}; after the heal expected kept True, got {kept}")
    return there and pinned and not kept


def main():
    r = Rig(3, proxies=True)
    c = Clients(r, "128m")
    return could_not_run("the control failed") if trial(r, c, "a", False) else trial(r, c, "b", True)


case(main)
