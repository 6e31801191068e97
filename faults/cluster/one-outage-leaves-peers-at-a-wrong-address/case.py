import asyncio
import time

from rig import HOST, Clients, Rig, case, could_not_run, loop

SECOND = "127.0.0.2"


def recovers(title, accepts):
    r = Rig(3, proxies=True, start=False)
    (hosts := r.work / "hosts").write_text(f"{HOST} member.test\n{SECOND} member.test\n")
    r.java_options = f"-Djdk.net.hosts.file={hosts}"
    ports = [int(name.rpartition(":")[2]) for name in r.names]
    r.names = [f"member.test:{port}" for port in ports]
    for port in ports if accepts else []:  # As a port forwarder does that has nothing behind it.
        server = asyncio.start_server(lambda _, writer: writer.close(), SECOND, port)
        asyncio.run_coroutine_threadsafe(server, loop).result()
    r.restart(*r.members)
    c = Clients(r, "256m")
    (digest,) = c("publish", "pay", "r", 1, 100)
    time.sleep(3)  # So that no gossip is under way, whose late answer would clear the mark.
    r.shape(r.members, r.members, cut=True)
    time.sleep(15)
    r.heal()
    try:
        r.ready(*r.members, seconds=30)
        got = "ready nodes"
    except TimeoutError as late:
        got = late
    fetch = c("fetch", "pay", digest, 5_000)[0]
    print(f"{title}: expected ready nodes, fetch whole; got {got}, fetch {fetch}")
    c.close(), r.close()
    return (got, fetch) == ("ready nodes", "whole")


def main():
    if not recovers("control, the second address refuses", False):
        could_not_run("the control failed")
    return not recovers("the second address accepts and closes", True)


case(main)
