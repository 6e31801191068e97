import subprocess
import time

from rig import FAR, Clients, Rig, case, could_not_run, fingerprint, spawn


def trial(full, tries=3):
    r = Rig(3, proxies=True, disks=True)
    c = Clients(r, "128m")
    c("publish", "pay", "r", 1, 100)
    r.disk(2, free=full << 20)
    time.sleep(1)
    assert c("publish", "other", "r", 1, 100)

    def asked():
        return [r.metric(slot, 'request_seconds_count{request="retire"') for slot in r.members]

    # Node 2 is restarted between its hold and its vote.
    r.shape(r.members, [FAR], both=False, delay=1)
    command = r.cli, "retire", "--cache", r.cache(FAR), "--key-file", r.key, fingerprint("pay")
    retire = spawn(*command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    while retire.poll() is None and min(asked()) < 2:
        time.sleep(0.02)
    r.shape([FAR], [2], both=False, cut=True)
    while retire.poll() is None and min(asked()[:2]) < 3:
        time.sleep(0.02)
    r.kill(2)
    r.routes[FAR, 2].point_at(r.ports[2])
    r.shape([FAR], [2], both=False)
    r.start(2)
    said = retire.communicate()[0].strip()
    r.heal()
    if "the build stays" in said:
        c.close(), r.close()
        return trial(full, tries - 1) if tries > 1 else could_not_run("the restart came too early")
    deadline = time.time() + 120  # Node 2 may still be starting.
    while (status := r.admin("status").stdout).count(" 2/2 ") != 3:
        if time.time() > deadline:
            could_not_run("the members are not in touch:", status)
    saved = bool(c("publish", "pay", "later", 1, 100, 20_000))
    other = bool(c("publish", "other", "later", 1, 100, 20_000))
    print("node 2 is full:" if full else "control:", f"retire gave {retire.returncode}: {said[66:]}")
    print(f"  all are in touch; expected a save within 20 s, got {saved}; for another build {other}")
    c.close(), r.close()
    return not saved


case(lambda: could_not_run("the control failed") if trial(False) else trial(True))
