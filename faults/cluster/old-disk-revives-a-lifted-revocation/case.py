import json
import re
import time

from rig import FAR, NEAR, Clients, Rig, case, could_not_run, fingerprint
from votes import VOTE_BYTES


def cut_off(r):
    r.shape([2], [0, 1, NEAR, FAR], cut=True)


class Cutter:
    """Cuts node 2 off when a retire's first vote comes by, so that the votes stay open."""

    def __init__(self, r, reader):
        self.r, self.reader, self.exception = r, reader, reader.exception

    async def read(self, most):
        data = await self.reader.read(most)
        length = re.search(rb"content-length: (\d+)", data, re.I)
        if length and int(length[1]) > VOTE_BYTES:
            cut_off(self.r)
        return data


def must(done, words):
    if words not in done.stdout + done.stderr:
        could_not_run(f"expected '{words}':", done.stdout, done.stderr)


def comes_back(r, c, name, is_late, is_old):
    build = fingerprint(name)

    def is_revoked():
        builds = json.loads(r.admin("status", "--json").stdout)["builds"]
        return any(each["revoked"] for each in builds if each["fingerprint"] == build)

    assert len(c("publish", name, "*", 5, 100)) == 5
    if is_late:
        must(r.admin("retire", build, group=FAR), "may yet be retired")
    else:
        cut_off(r)
    time.sleep(6)
    r.ready(0, 1)
    must(r.admin("revoke", build, "--timeout", "0s", at=[0, 1]), "the revocation is saved")
    r.heal()
    r.ready(2)
    time.sleep(3)  # Node 2 has not voted, so the retire is called off.
    must(r.admin("revoke", "--lift", build), "lifted the revocation")
    time.sleep(2)
    r.back_up(2)
    r.kill(2)
    r.restart(2)  # The backup knows nothing of this run, so the peers will read its log from the start.
    must(r.admin("retire", build), "its epoch is now 1")
    assert c("publish", name, "*", 1, 100)
    time.sleep(2)
    if is_revoked():
        could_not_run("it is revoked before the node restarts")
    r.restore(2, in_place=False) if is_old else r.kill(2)
    for peer in 0, 1:  # Its peers read its log before it has read theirs.
        r.routes[2, peer].down.set(delay=1)
    r.restart(2)
    r.heal()
    time.sleep(4)
    c("watch", name, name)
    c("booted", name, 5_000)
    got = int(c("count", name)[0])
    c("unwatch", name)
    print(f"== revoke {'during an open retire' if is_late else 'with no retire'}, lift, retire and save;", end=" ")
    print(f"node 2 restarts on {'its backup' if is_old else 'its own disk'}")
    print(
        f"expected: not revoked, and a start gets 1 entry\ngot:      revoked {is_revoked()}, {got} entries", flush=True
    )
    return got != 1


def main():
    r = Rig(3, proxies=True)
    c = Clients(r, "128m")
    for slot in r.members:
        way = r.routes[FAR, slot].up
        way.pump = lambda reader, writer, pump=way.pump: pump(Cutter(r, reader), writer)
    if comes_back(r, c, "pay-1", False, True) or comes_back(r, c, "pay-2", True, False):
        could_not_run("a control failed")
    return comes_back(r, c, "pay-3", True, True)


case(main)
