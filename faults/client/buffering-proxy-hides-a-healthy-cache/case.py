import contextlib
import os
import socket
import sys
import threading

from messages import answer, message
from rig import Rig, broken

r = Rig(sys.argv[1], nodes=1)
r.up()
NODE = int(r.addresses[0].split(":")[1])


def serve(client, passes_interim):
    with contextlib.suppress(OSError), client, client.makefile("rb") as requests:
        while request := message(requests):
            with socket.create_connection(("127.0.0.1", NODE)) as far, far.makefile("rb") as answers:
                far.sendall(request)
                held = []
                last = answer(answers, client.sendall if passes_interim else held.append)
                client.sendall(b"".join(piece for piece in held if not piece.startswith(b"HTTP/1.1 1")) + last)


def proxy(port, passes_interim):
    server = socket.create_server(("127.0.0.1", port))

    def accept():
        while True:
            threading.Thread(target=serve, args=(server.accept()[0], passes_interim), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()


def outages(port):
    home = os.path.dirname(r.launcher)
    home += "/target/fleetwarm" if os.path.exists(home + "/pom.xml") else ""
    source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "Idle.java")
    java = os.environ["JAVA_HOME"] + "/bin/java"
    status, said = r.run("90", java, "-cp", home + "/lib/tools/*", source, f"127.0.0.1:{port}", launcher="timeout")
    if status or not r.ready(seconds=0):
        broken("no pack came, or the node is not ready: " + said)
    print("  " + said.replace("\n", "\n  "))
    return "outages: 0" not in said or "the cache is away" in said


proxy(NODE + 1, passes_interim=True)
proxy(NODE + 2, passes_interim=False)
print("expected: an instance that idles for 20 s takes the cache for reachable all along")
print("control, through a proxy that passes interim answers:")
if outages(NODE + 1):
    broken("the control failed")
print("got, through a proxy that waits for the final answer:")
sys.exit(1 if outages(NODE + 2) else 0)
