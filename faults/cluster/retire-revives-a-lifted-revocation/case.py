import json
import time

from rig import Clients, Rig, case, could_not_run, fingerprint

GAPS = 0.4, 0.8, 1.2, 0, 1.6


def comes_back(r, c, name, gap):
    """Only nodes 0 and 1 get the revoke and the lift from the operator. Node 2 pulls them."""
    build = fingerprint(name)
    assert len(c("publish", name, "*", 5, 100)) == 5
    time.sleep(3)
    if "revoked" not in r.admin("revoke", build, "--timeout", "0s", at=[0, 1]).stdout:
        could_not_run("the revocation was not saved")
    time.sleep(gap)
    lift = r.admin("revoke", "--lift", build, at=[0, 1])
    if lift.returncode or "lifted" not in lift.stdout:
        could_not_run("the lift failed:", lift.stderr)
    retire = r.admin("retire", build)
    time.sleep(4)

    assert c("publish", name, "*", 1, 100)
    c("watch", name, name)
    c("booted", name, 5_000)
    got = int(c("count", name)[0])
    c("unwatch", name)
    builds = json.loads(r.admin("status", "--json").stdout)["builds"]
    is_revoked = any(each["revoked"] for each in builds if each["fingerprint"] == build)
    print(f"== {name}: revoke, lift {gap} s later, retire (status {retire.returncode}), and save a new entry")
    print(f"expected: not revoked, and a start gets 1 entry\ngot:      revoked {is_revoked}, {got} entries", flush=True)
    return is_revoked


def main():
    r = Rig(3, proxies=True)
    c = Clients(r, "128m")
    if comes_back(r, c, "quick-links", 0):
        could_not_run("the control failed")
    r.shape([0, 1], [2], both=False, delay=1)
    # Node 2 must vote just before the revocation reaches it.
    return any(comes_back(r, c, f"slow-links-{gap}", gap) for gap in GAPS)


case(main)
