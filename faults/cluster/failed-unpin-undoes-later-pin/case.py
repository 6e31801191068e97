import subprocess
import time

from rig import FAR, NEAR, Clients, Rig, case, could_not_run, fingerprint, spawn


def trial(r, c, build, late_cut):
    c("publish", build, "r", 1, 100)

    def asked():
        return [r.metric(slot, 'request_seconds_count{request="status"') for slot in r.members]

    def cut():  # The operator is left with node 2. Answers that are on their way still arrive.
        r.shape([2], [0, 1, NEAR], cut=True)
        r.shape([FAR], [0, 1], both=False, cut=True)

    before = asked()
    r.shape(r.members, [FAR], both=False, delay=1.5)
    if not late_cut:
        cut()
    unpin = spawn(
        r.cli,
        "unpin",
        "--cache",
        r.cache(FAR),
        "--key-file",
        r.key,
        fingerprint(build),
        stderr=subprocess.PIPE,
        text=True,
    )
    while late_cut and unpin.poll() is None and not all(a > b for a, b in zip(asked(), before)):
        time.sleep(0.02)
    cut()
    said = unpin.communicate()[1]
    if unpin.returncode == 0:
        could_not_run("the partition came too late")
    for slot in 0, 1:
        r.routes[FAR, slot].point_at(r.ports[slot])  # What was held up for the majority is lost.
    if r.admin("pin", fingerprint(build), at=[0, 1]).returncode:
        could_not_run("the pin failed")
    r.heal()
    r.ready(*r.members)
    retire = r.admin("retire", fingerprint(build))
    retired = retire.returncode == 0
    if not retired and "is pinned" not in retire.stderr:
        could_not_run(retire.stderr)
    print("partition during the unpin:" if late_cut else "control, partition before the unpin:", said.strip()[:70])
    print(f"  then the build was pinned; after the heal expected retired False, got {retired}")
    return retired


def main():
    r = Rig(3, proxies=True)
    c = Clients(r, "128m")
    return could_not_run("the control failed") if trial(r, c, "a", False) else trial(r, c, "b", True)


case(main)
