import json
import time

from rig import Clients, Rig, case, could_not_run, fingerprint
from votes import retire_by_halves


def served_after_revoke(r, c, name, during_a_retire):
    assert len(c("publish", name, "*", 5, 100)) == 5
    c("name", name, name)
    print(f"== node 2 is cut off from its peers {'during a retire' if during_a_retire else 'with no retire'}")
    finish = retire_by_halves(r, name) if during_a_retire else lambda: None
    r.shape([2], [0, 1], cut=True)
    time.sleep(0 if during_a_retire else 5)
    r.ready(0, 1)
    for wanted in name, fingerprint(name):
        done = r.admin("revoke", wanted, "--timeout", "1s")
        print(f"revoke {wanted[:16]} gives {done.returncode}: {done.stderr.strip()}")
    c("watch", name, name)
    c("booted", name, 5_000)
    got = int(c("count", name)[0])
    c("unwatch", name)
    print(f"expected: nodes 0 and 1 are ready, so the revocation is saved, and a start gets no entry; got {got}")
    finish()
    r.heal()
    r.ready(*r.members)
    time.sleep(2)
    builds = json.loads(r.admin("status", "--json").stdout)["builds"]
    (stays,) = [each["revoked"] for each in builds if each["fingerprint"] == fingerprint(name)]
    print(f"expected: it is still revoked once the nodes have met; got {stays}")
    return got > 0 or not stays


def main():
    r = Rig(3, proxies=True)
    c = Clients(r, "128m", main="Notes")
    if served_after_revoke(r, c, "pay-1", False):
        could_not_run("the control failed")
    return served_after_revoke(r, c, "pay-2", True)


case(main)
