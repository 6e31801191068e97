"""Strikes between a retire's holds and its votes. The rig needs proxies, and the tool goes through the far ones."""

import re

from rig import FAR

VOTE_BYTES = 118  # Only a retire's last request is longer, as it has the holds' tokens.


class Tap:
    def __init__(self, reader, faults):
        self.reader, self.faults, self.exception = reader, faults, reader.exception

    async def read(self, most):
        data = await self.reader.read(most)
        length = re.search(rb"content-length: (\d+)", data, re.I)
        if length and int(length[1]) > VOTE_BYTES and self.faults:
            self.faults.pop()()
        return data


def faults_before_a_vote(r):
    """Gives a list. Before each vote passes, its last function is taken out and called."""
    faults = []
    for slot in r.members:
        way = r.routes[FAR, slot].up
        way.pump = lambda reader, writer, pump=way.pump: pump(Tap(reader, faults), writer)
    return faults
