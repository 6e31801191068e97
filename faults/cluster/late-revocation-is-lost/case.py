import json

from rig import NEAR, Clients, Rig, case, could_not_run, fingerprint
from votes import retire_by_halves


def loses(r, c, name, during_a_retire):
    def is_gone(when):
        builds = json.loads(r.admin("status", "--json").stdout)["builds"] if "both" in when else []
        saved = c("publish", name, "*", 1, 100, 3_000)  # A seeder is still at work.
        c("watch", name, name)
        c("booted", name, 3_000)
        got = int(c("count", name)[0])
        c("unwatch", name)
        print(f"{when}: expected no entry saved or given to a start, got {len(saved)} and {got}")
        for build in builds:
            if build["fingerprint"] == fingerprint(name):
                print(f"  expected revoked in the status, got {build['revoked']}")
        return got > 0 or bool(saved)

    assert len(c("publish", name, "*", 5, 100)) == 5
    c("name", name, name)
    print(f"== node 2 is cut off {'during a retire' if during_a_retire else 'with no retire'}")
    finish = retire_by_halves(r, name) if during_a_retire else lambda: None
    r.shape([2], [0, 1, NEAR], cut=True)
    done = r.admin("revoke", name, at=[0, 1])
    if done.returncode:
        could_not_run("the revocation was not saved:", done.stderr)
    finish()

    r.wipe(1)
    for a, b in (1, 2), (2, 1), (2, 0), (NEAR, 2):  # The partition heals, but node 0 can call nobody.
        r.routes[a, b].up.set(), r.routes[a, b].down.set()
    r.routes[0, 1].up.set(cut=True)
    r.start(1)
    r.ready(1, 2)
    is_hidden = is_gone("node 1 is replaced, ready and confirmed")

    r.wipe(0)
    r.heal()
    r.restart(0)
    r.ready(*r.members)
    return is_gone("both are replaced, one after the other") or is_hidden


def main():
    r = Rig(3, proxies=True)
    c = Clients(r, "128m", main="Notes")
    if loses(r, c, "pay-1", False):
        could_not_run("the control failed")
    return loses(r, c, "pay-2", True)


case(main)
