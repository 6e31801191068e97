import http.client
import socket
import sys
import time

from rig import Rig, broken, until

CALLERS = 400
r = Rig(sys.argv[1], nodes=1)
r.up()
address = ("127.0.0.1", int(r.addresses[0].split(":")[1]))

# Counts of plain starts make the answer large. So do the names of a few thousand releases.
link = http.client.HTTPConnection(*address)
for service in range(500):
    for cause in "jdk machine collector debugger jvm-options fleetwarm-options key installation".split():
        link.request("POST", "/plain-starts?service=%s%03d&cause=%s" % ("s" * 60, service, cause), b"")
        link.getresponse().read()
sizes = [len(r.get(0, "/metrics")[1]) for _ in range(CALLERS)]
alive = r.ready(seconds=5)
print("control, %d callers read %d bytes each; the node is ready: %s" % (CALLERS, min(sizes), alive))
alive or broken("the control failed")

callers = []
try:
    for _ in range(CALLERS):
        caller = socket.socket()
        caller.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)  # As on a network; loopback buffers megabytes.
        caller.connect(address)
        caller.sendall(b"GET /metrics HTTP/1.1\r\nHost: node\r\n\r\n")
        callers.append(caller)
        time.sleep(0.05)
except OSError:
    pass
until(lambda: r.nodes[0].poll() is not None, 10)
status = r.nodes[0].poll()
print(
    "%d callers do not read; expected a running node, got %s"
    % (len(callers), "one" if status is None else "exit %d" % status)
)
print(*[line[:200] for line in r.log("node0").splitlines() if "stopping" in line or "Terminating" in line], sep="\n")
sys.exit(0 if status is None else 1)
