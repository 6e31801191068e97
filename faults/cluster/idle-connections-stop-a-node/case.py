import resource
import socket
import os
import sys
import time

from rig import Rig, broken

LIMIT = 1024
resource.setrlimit(resource.RLIMIT_NOFILE, (4 * LIMIT, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))


def survives(offset, spare):
    """Retires a build while idle connections leave the node so many descriptors."""
    r = Rig(sys.argv[1], nodes=1, offset=offset)
    r.up(prefix=["prlimit", "--nofile=%d:%d" % (LIMIT, LIMIT)])
    r.seed(1, "v1")
    r.names().get("v1") or broken("nothing was seeded")
    node, (host, port) = r.nodes[0], r.addresses[0].split(":")
    count = LIMIT - len(os.listdir("/proc/%d/fd" % node.pid)) - spare
    idle = [socket.create_connection((host, int(port))) for _ in range(count)]
    time.sleep(0.5)
    status, said = r.run("retire", "v1")
    time.sleep(2)
    print(
        "%d idle connections; expected: the node runs; got:" % len(idle),
        "it runs" if node.poll() is None else "it exited with %d" % node.returncode,
    )
    print("  and retire gets through:", status, said)
    return node.poll() is None and status == 0


survives(0, 500) or broken("the control failed")
sys.exit(int(not survives(1, 1)))
