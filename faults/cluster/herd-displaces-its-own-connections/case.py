import resource
import socket
import sys

from rig import Rig, broken

FILES, LIMIT = 2048, 928
resource.setrlimit(resource.RLIMIT_NOFILE, (4 * FILES, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
r = Rig(sys.argv[1], nodes=1)
r.up(prefix=["prlimit", "--nofile=%d:%d" % (FILES, FILES)])
host, port = r.addresses[0].split(":")


def connect(count):
    return [socket.create_connection((host, int(port)), 60) for _ in range(count)]


def answered(links):
    count = 0
    for link in links:
        try:
            link.sendall(b"GET /ready HTTP/1.1\r\nConnection: close\r\n\r\n")
        except ConnectionError:
            pass
    for link in links:
        try:
            count += link.makefile("rb").read().startswith(b"HTTP/1.1 ")
        except ConnectionError:
            pass
        link.close()
    return count


def serves_a_herd(size):
    """The answer to the last one shows that the node has accepted all."""
    herd = connect(size)
    got = answered(herd[-1:]) + answered(herd[:-1])
    print("expected: %d answers; got: %d" % (size, got))
    return got == size


serves_a_herd(LIMIT * 3 // 4) or broken("the control failed")
alone = serves_a_herd(LIMIT - 40)
print("== after twice the limit of idle connections")
idle = connect(2 * LIMIT)
sys.exit(int(not (serves_a_herd(LIMIT - 40) and alone)))
