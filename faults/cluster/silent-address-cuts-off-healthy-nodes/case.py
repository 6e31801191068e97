import socket
import time

from rig import HOST, Clients, Rig, case, could_not_run

DEAD, listeners = "127.0.0.2", []


def two_of_three(addresses):
    """The nodes are 20 ms apart, and clients reach them by number."""
    r = Rig(3, proxies=True, start=False)
    (hosts := r.work / "hosts").write_text("".join(f"{address} member.test\n" for address in addresses))
    r.java_options = f"-Djdk.net.hosts.file={hosts}"
    for slot in r.members:
        port = int(r.names[slot].split(":")[1])
        r.names[slot] = f"member.test:{port}"
        # A listener whose queue is full answers no further connection.
        listeners.extend([socket.create_server((DEAD, port), backlog=0), socket.create_connection((DEAD, port))])
    r.restart(*r.members)
    r.shape(r.members, r.members, delay=0.01)
    c = Clients(r, "128m")
    (digest,) = c("publish", "pay", "r", 1, 100)
    r.kill(2)
    return r, c, digest


def main():
    clusters = [two_of_three([HOST, DEAD]), two_of_three([DEAD, HOST])]
    time.sleep(4)
    asked, refused, deadline = 0, [0, 0], time.time() + 60
    while time.time() < deadline and refused[1] < 5:
        for which, (_, c, digest) in enumerate(clusters):
            # A fetch by routine is a use, of which the node tells its peers.
            refused[which] += digest not in c("ask", "pay", "r", 12_000, at=[asked % 2])
        asked += 1
    print(f"control, the live address first: expected no refusal of {asked} fetches; got {refused[0]}")
    print(f"the silent address first: expected no refusal of {asked} fetches; got {refused[1]}")
    if refused[0]:
        could_not_run("the control failed")
    return refused[1] >= 3


case(main)
