import collections
import contextlib
import socket
import sys
import threading
import time

from messages import answer, message
from rig import Rig, broken, until

r = Rig(sys.argv[1], nodes=1)
r.up()
NODE = int(r.addresses[0].split(":")[1])


def serve(client, pool, size):
    """Passes every byte, over the connection that has been idle longest."""
    with contextlib.suppress(OSError), client, client.makefile("rb") as requests:
        while request := message(requests):
            far = pool.popleft() if len(pool) >= size else socket.create_connection(("127.0.0.1", NODE))
            far.sendall(request)
            with far.makefile("rb") as answers:
                last = answer(answers, client.sendall)
            if not last:
                return
            pool.append(far)
            client.sendall(last)


def proxy(port, pools):
    server, shared = socket.create_server(("127.0.0.1", port)), collections.deque()

    def accept():
        while True:
            pool = (shared, 3) if pools else (collections.deque(), 1)
            threading.Thread(target=serve, args=(server.accept()[0], *pool), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"127.0.0.1:{port}"


def counts_one(version, pools):
    name = f"shop-{version}"
    if r.seed(version, name)[0]:
        broken("the seeder failed")
    r.spawn(name, "java", "--cache", proxy(NODE + version, pools), "--", *r.build(version), "60000", "idle")
    r.run("revoke", name)
    if not until(lambda: "revoked" in r.log(name), 20):
        broken("the instance has not heard of the revocation: " + r.log(name))
    time.sleep(4)
    status, said = r.run("revoke", name)
    print(f"  revoke exits with {status}: {said.splitlines()[1:]}")
    return "confirmed: 1;" in said


print("expected: with one instance, revoke counts one")
print("control, through a proxy with one connection for each client:")
if not counts_one(1, False):
    broken("the control failed")
print("got, through a proxy with a pool of three:")
sys.exit(0 if counts_one(2, True) else 1)
