import json
import re
import time

from rig import FAR, Clients, Rig, case, could_not_run, fingerprint

VOTE_BYTES = 118  # Only a retire's last request is longer, as it has the holds' tokens.


class Tap:
    """From the first vote on, node 2's answers no longer reach its peers."""

    def __init__(self, r, reader):
        self.r, self.reader, self.exception = r, reader, reader.exception

    async def read(self, most):
        data = await self.reader.read(most)
        length = re.search(rb"content-length: (\d+)", data, re.I)
        if length and int(length[1]) > VOTE_BYTES:
            for peer in 0, 1:
                self.r.routes[peer, 2].down.set(cut=True)
        return data


def served_after_revoke(r, c, name, during_a_retire):
    assert len(c("publish", name, "*", 5, 100)) == 5
    c("name", name, name)
    print(f"== node 2 is cut off from its peers {'during a retire' if during_a_retire else 'with no retire'}")
    if during_a_retire:
        said = r.admin("retire", name, group=FAR).stderr
        if "the build is retired, but" not in said:
            could_not_run("node 2 was not alone in counting the votes:", said)
    r.shape([2], [0, 1], cut=True)
    time.sleep(0 if during_a_retire else 5)  # The others soon end the epoch by themselves.
    r.ready(0, 1)
    for wanted in name, fingerprint(name):
        done = r.admin("revoke", wanted, "--timeout", "1s")
        print(f"revoke {wanted[:16]} gives {done.returncode}: {done.stderr.strip()}")
    c("watch", name, name)
    c("booted", name, 5_000)
    got = int(c("count", name)[0])
    c("unwatch", name)
    print(f"expected: nodes 0 and 1 are ready, so the revocation is saved, and a start gets no entry; got {got}")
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
    for slot in r.members:
        way = r.routes[FAR, slot].up
        way.pump = lambda reader, writer, pump=way.pump: pump(Tap(r, reader), writer)
    if served_after_revoke(r, c, "pay-1", False):
        could_not_run("the control failed")
    return served_after_revoke(r, c, "pay-2", True)


case(main)
