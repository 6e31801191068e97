import time

import rig


def recovers(title, survivor_is_down, adds):
    """Three nodes grow to five as the runbook says. Then all but node 2 lose their disks."""
    t = rig.Rig(3)
    clients = rig.Clients(t)
    (entry,) = clients("publish", "build", "*", 1, 100)
    assert entry in clients("ask", "build", entry, 5000, at=[2]), "the survivor lacks the entry"
    if survivor_is_down:
        t.kill(2)
    for slot in 3, 4:
        t.ports[slot] = rig.free_port()
        t.names.append(f"{rig.HOST}:{t.ports[slot]}")
    t.start(3, 4)
    deadline = time.time() + 60
    while not all(t.get(slot, "/live")[0] for slot in (3, 4)):
        assert time.time() < deadline, "the new nodes did not start"
        time.sleep(0.2)
    assert not adds or t.admin("members", "add", *t.names[3:]).returncode == 0, "members add failed"
    t.wipe(0, 1, 3, 4)
    t.start(0, 1, 3, 4, flags=["--accept-loss"])
    if survivor_is_down:
        t.start(2)
    deadline = time.time() + 30
    while not all(map(t.is_ready, t.members)) and time.time() < deadline:
        time.sleep(0.2)
    states = [t.get(slot, "/ready") for slot in range(5)]
    assert all(status for status, _ in states), states
    is_served = entry in clients("fetch", "build", entry, 5000)
    print(f"== {title}\nexpected: with the same five names in --peers, the nodes serve the survivor's entry")
    print(f"got:      served: {is_served};", [text.split(":")[0].strip() for _, text in states], flush=True)
    clients.close()
    t.close()
    return is_served


def main():
    assert recovers("control: the survivor saw the change", False, True)
    missed = recovers("the survivor was down during the change", True, True)
    ahead = recovers("--peers names the new nodes, but members add has not run yet", False, False)
    return not (missed and ahead)


rig.case(main)
