import subprocess
import time

from rig import FAR, NEAR, Clients, Rig, case, could_not_run, fingerprint, spawn


def trial(set_back, tries=3):
    r = Rig(3, proxies=True)
    c = Clients(r, "128m")
    c("publish", "pay", "r", 1, 100)

    def asked():
        return [r.metric(slot, 'request_seconds_count{request="retire"') for slot in r.members]

    # Node 2 is cut off between its hold and its vote, so the retire fails.
    r.shape(r.members, [FAR], both=False, delay=1)
    command = r.cli, "retire", "--cache", r.cache(FAR), "--key-file", r.key, fingerprint("pay")
    retire = spawn(*command, stderr=subprocess.PIPE, text=True)
    while retire.poll() is None and min(asked()) < 2:
        time.sleep(0.02)
    r.shape([2], [0, 1, NEAR, FAR], cut=True)
    said = retire.communicate()[1].strip()
    if retire.returncode == 0:
        c.close(), r.close()
        return trial(set_back, tries - 1) if tries > 1 else could_not_run("the partition came too late")

    r.back_up(0)
    r.kill(1)
    r.routes[FAR, 2].point_at(r.ports[2])  # What was held up for node 2 is lost.
    r.heal()
    r.ready(0, 2)
    saved = c("publish", "pay", "later", 1, 100, 20_000)
    if not saved or r.admin("pin", fingerprint("pay")).returncode:
        could_not_run("nodes 0 and 2 did not save")

    r.kill(0, 2)
    if set_back:
        r.restore(0, in_place=False)  # A plain copy, which the node knows for one.
    r.restart(*r.members)
    time.sleep(2)
    kept = all(saved[0] in c("fetch", "pay", saved[0], 10_000, at=[at]) for at in r.members)
    pinned = "is pinned" in r.admin("retire", "--dry-run", fingerprint("pay")).stderr
    print("node 0 set back:" if set_back else "control:", f"retire gave {retire.returncode}: {said[-110:]}")
    print(f"  then saved and pinned; after a restart expected kept True, pinned True; got {kept}, {pinned}")
    c.close(), r.close()
    return not (kept and pinned)


case(lambda: could_not_run("the control failed") if trial(False) else trial(True))
