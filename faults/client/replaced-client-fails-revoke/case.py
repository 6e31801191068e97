import contextlib
import re
import socket
import sys
import threading

from fleet import Fleet, broken, until
from messages import answer, message

CALLER = slice(9, 17)  # In a sealed frame.

f = Fleet(sys.argv[1], nodes=1, beside_agent=False)
port = int(f.rig.addresses[0].split(":")[1])
unanswered = set()


def has_sent_a_pack():
    return re.search(r'request_seconds_count\{request="boot"\} [1-9]', f.rig.get(0, "/metrics")[1])


def carry(near, turn):
    """Passes each request on, but no answer to the first client that asks for a pack."""
    with contextlib.suppress(OSError), near, socket.create_connection(("127.0.0.1", port)) as far:
        with near.makefile("rb") as requests, far.makefile("rb") as answers:
            while request := message(requests):
                body = request.partition(b"\r\n\r\n")[2]
                with contextlib.nullcontext() if unanswered else turn:
                    far.sendall(request)
                    if not (last := answer(answers, near.sendall)):
                        return
                    if not unanswered and has_sent_a_pack():
                        unanswered.add(body[CALLER])
                if body:
                    until(lambda: unanswered, 120)
                if body[CALLER] in unanswered and not f.seeders("chosen"):
                    return
                near.sendall(last)


def proxy(server):
    turn = threading.Lock()
    while True:
        threading.Thread(target=carry, args=(server.accept()[0], turn), daemon=True).start()


# Only the node can look up its name, so the instance does not get around the proxy.
with open(f.rig.work + "/hosts", "w") as hosts:
    hosts.write("127.0.0.1 localhost node.invalid\n")
name = f"node.invalid:{port}"
words = ["node", "--listen", f.rig.addresses[0], "--advertise", name, "--peers", name, "--data", "data"]
f.rig.spawn("node0", *words, FLEETWARM_JAVA_OPTS="-Djdk.net.hosts.file=hosts")
if not f.rig.ready(seconds=120):
    broken("the node is not ready")
threading.Thread(target=proxy, args=(socket.create_server(("127.0.0.1", port + 1)),), daemon=True).start()

f.send("buy slowly")
f.start("chosen", "--auto-seed", "--name", "mart", "--cache", f"127.0.0.1:{port + 1}")
if not (until(lambda: f.seeders("chosen"), 120) and unanswered):
    broken("it was not chosen while its polls failed: " + f.rig.log("chosen"))
if not until(lambda: "mart" in f.rig.names(), 120):
    broken("the seeder has not named its build")
code, said = f.rig.run("revoke", "--expect", "1", "--timeout", "40s", "mart")
f.expect("revoke counts the one instance once", code == 0 and "confirmed: 1;" in said, said)
f.finish()
