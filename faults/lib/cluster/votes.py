"""A retire whose votes only node 2 of three gets to count. The rig needs proxies."""

import re

from rig import FAR, could_not_run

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


def retire_by_halves(r, name):
    for slot in r.members:
        way = r.routes[FAR, slot].up
        way.pump = lambda reader, writer, pump=way.pump: pump(Tap(r, reader), writer)
    said = r.admin("retire", name, group=FAR).stderr
    if "the build is retired, but" not in said:
        could_not_run("node 2 was not alone in counting the votes:", said)
