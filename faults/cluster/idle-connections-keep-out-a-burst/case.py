import contextlib
import resource
import signal
import socket
import sys

from rig import Rig, broken

FILES, LIMIT, BURST, ROUNDS = 2048, 928, 600, 5
resource.setrlimit(resource.RLIMIT_NOFILE, (4 * FILES, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
r = Rig(sys.argv[1], nodes=1)
r.up(prefix=["prlimit", "--nofile=%d:%d" % (FILES, FILES)])
host, port = r.addresses[0].split(":")


def connect(count):
    return [socket.create_connection((host, int(port)), 60) for _ in range(count)]


def answers_beside(idle_count):
    """The burst gathers during a short pause, as it would during a collection."""
    idle = connect(idle_count)
    r.ready() or broken("the node is not ready")
    r.nodes[0].send_signal(signal.SIGSTOP)
    burst = connect(BURST)
    for link in burst:
        link.sendall(b"GET /ready HTTP/1.1\r\nConnection: close\r\n\r\n")
    r.nodes[0].send_signal(signal.SIGCONT)
    count = 0
    for link in burst:
        with contextlib.suppress(ConnectionError):
            count += link.makefile("rb").read().startswith(b"HTTP/1.1 ")
    for link in idle + burst:
        link.close()
    return count


expected = [BURST] * ROUNDS
print("expected answers:", expected)
control = [answers_beside(0) for _ in range(ROUNDS)]
print("control, with no idle connections:", control)
control == expected or broken("the control failed")
got = [answers_beside(LIMIT) for _ in range(ROUNDS)]
print("got, beside %d idle ones:" % LIMIT, got)
sys.exit(int(got != expected))
