import json
import subprocess
import time

from rig import FAR, NEAR, Clients, Rig, case, could_not_run, fingerprint, spawn


def comes_back(r, c, build, late_cut):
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
    words = "pin", "--cache", r.cache(FAR), "--key-file", r.key, fingerprint(build)
    first = spawn(r.cli, *words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    while late_cut and first.poll() is None and not all(a > b for a, b in zip(asked(), before)):
        time.sleep(0.02)
    cut()
    said = first.communicate()[0]
    if first.returncode == 0:
        could_not_run("the partition came too late")
    for slot in 0, 1:
        r.routes[FAR, slot].point_at(r.ports[slot])  # What was held up for the majority is lost.
    second = r.admin("unpin", fingerprint(build), at=[0, 1])
    r.heal()
    r.ready(*r.members)
    time.sleep(2)
    builds = json.loads(r.admin("status", "--json").stdout)["builds"]
    (is_set,) = [each["pinned"] for each in builds if each["fingerprint"] == fingerprint(build)]
    print(
        "partition during the pin:" if late_cut else "control, partition before the pin:",
        said.strip()[:90],
    )
    print(f"  then unpin gives {second.returncode}: {(second.stdout + second.stderr).strip()}")
    print(f"  after the heal expected pinned False, got {is_set}")
    return is_set and second.returncode == 0


def main():
    r = Rig(3, proxies=True)
    c = Clients(r, "128m")
    if comes_back(r, c, "a", False):
        could_not_run("the control failed")
    return comes_back(r, c, "b", True)


case(main)
