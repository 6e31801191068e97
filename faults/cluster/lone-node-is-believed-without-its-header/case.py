import subprocess
from pathlib import Path

from rig import HERE, Clients, Rig, case, could_not_run


def is_absent(r, c, saved, launcher):
    """Replaces node 2, and fetches while the other two are down."""
    members, own = r.names, r.cli
    r.wipe(2)
    r.names, r.cli = [members[2]], launcher
    r.start(2, member=0)
    r.names, r.cli = members, own
    r.ready(2)
    beside = sum(
        answer[0] == "whole" and not answer[2:] for answer in (c("fetch", "build", saved, 3000) for _ in range(30))
    )
    r.kill(0, 1)
    outcome, *rest = c("fetch", "build", saved, 3000)
    alone = outcome == "whole" and not rest[1:]
    print(
        f"  expected never absent; got absent in {beside} of 30 fetches with the others up, and {alone} with them down"
    )
    r.wipe(2)
    r.restart(*r.members)
    return beside or alone


def main():
    old = subprocess.run([HERE / "../release", "e0f0cbc"], stdout=subprocess.PIPE, text=True).stdout.strip()
    if not old:
        could_not_run("e0f0cbc does not build")
    r = Rig(3)
    c = Clients(r, "200m")
    saved = c("publish", "build", "*", 1, 100)[0]
    print("control, the lone node is of this release")
    if is_absent(r, c, saved, r.cli):
        could_not_run("the control failed")
    print("it is of e0f0cbc")
    return is_absent(r, c, saved, Path(old))


case(main)
