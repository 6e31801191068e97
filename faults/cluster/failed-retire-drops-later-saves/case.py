import subprocess
import time

from rig import FAR, NEAR, Clients, Rig, case, could_not_run, fingerprint, spawn


def trial(r, c, build, steps):
    """The operator is left with node 2 once all nodes have answered so many of the retire's requests."""
    c("publish", build, "r", 1, 100)

    def asked():
        return [r.metric(slot, 'request_seconds_count{request="retire"') for slot in r.members]

    before = asked()
    r.shape(r.members, [FAR], both=False, delay=1.5)
    command = r.cli, "retire", "--cache", r.cache(FAR), "--key-file", r.key, fingerprint(build)

    def cut():  # Answers that are on their way still arrive.
        r.shape([2], [0, 1, NEAR], cut=True)
        r.shape([FAR], [0, 1], both=False, cut=True)

    if not steps:
        cut()
    retire = spawn(*command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    while retire.poll() is None and not all(a >= b + steps for a, b in zip(asked(), before)):
        time.sleep(0.02)
    cut()
    said = retire.communicate()[1]
    for slot in 0, 1:
        r.routes[FAR, slot].point_at(r.ports[slot])  # What was held up for the majority is lost.
    saved = c("publish", build, "later", 1, 100, 10_000)
    pinned = r.admin("pin", fingerprint(build), at=[0, 1]).returncode == 0
    r.heal()
    r.ready(*r.members)
    # A fetch at each node has it pull from another, so whatever node 2 did has spread after two turns.
    kept = all([digest in c("fetch", build, digest, 30_000, at=[at]) for at in r.members * 3 for digest in saved])
    refused = "is pinned" in r.admin("retire", fingerprint(build), "--dry-run").stderr
    print(f"partition after {steps} steps: status {retire.returncode}, {said.strip()}")
    print(f"  then saved {bool(saved)} and pinned {pinned}; after the heal kept {kept} and still pinned {refused}")
    if not (saved and pinned):
        # Only a majority that is cut off with open votes saves nothing, and only until the heal.
        if steps < 2 or "may yet be retired" not in said:
            could_not_run("a majority did not save, though the retire had left nothing open")
        (digest,) = c("publish", build, "healed", 1, 100, 20_000)
        kept &= all([digest in c("fetch", build, digest, 30_000, at=[at]) for at in r.members * 3])
    return not kept or (pinned and not refused)


def main():
    r = Rig(3, proxies=True)
    c = Clients(r, "128m")
    if trial(r, c, "control", 0):
        could_not_run("the control failed")
    return any(trial(r, c, f"build{steps}", steps) for steps in (1, 2))


case(main)
