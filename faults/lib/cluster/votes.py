"""Strikes between a retire's holds and its votes. The rig needs proxies, and the tool goes through the far ones."""

import re
import time
from concurrent.futures import ThreadPoolExecutor

from rig import FAR, could_not_run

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


def retire_by_halves(r, name):
    """From the first vote on, node 2's answers no longer reach its peers, so it alone counts the votes.

    It returns at once then, since the others' votes stay open for only 18 s. Call what it gives to wait for the tool.
    """

    def cut():
        for peer in 0, 1:
            r.routes[peer, 2].down.set(cut=True)

    faults_before_a_vote(r).append(cut)
    retire = ThreadPoolExecutor().submit(r.admin, "retire", name, group=FAR)
    while not retire.done() and not (r.routes[0, 2].down.cut and r.metric(2, "builds ") < r.metric(0, "builds ")):
        time.sleep(0.1)
    print("node 2 has dropped the build, and the tool still waits:", not retire.done())

    def finish():
        if "the build is retired, but" not in retire.result().stderr:
            could_not_run("node 2 was not alone in counting the votes:", retire.result().stderr)

    return finish
