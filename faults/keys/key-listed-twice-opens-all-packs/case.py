import os
import socket
import sys
import threading

from rig import Rig, broken

r = Rig(sys.argv[1], nodes=1)
home = os.path.dirname(r.launcher)
home += "/target/fleetwarm" if os.path.exists(home + "/pom.xml") else ""
port = int(r.addresses[0].split(":")[1])
wire = []


def pipe(source, target):
    seen = bytearray()
    wire.append(seen)
    try:
        while data := source.recv(65536):
            seen += data
            target.sendall(data)
    except OSError:
        pass


def tap(server):
    while True:
        client, node = server.accept()[0], socket.create_connection(("127.0.0.1", port))
        for ends in (client, node), (node, client):
            threading.Thread(target=pipe, args=ends, daemon=True).start()


def opened(title, lines):
    open(r.work + "/nodes.key", "w").write(lines)
    r.start(0, "--key-file", r.work + "/nodes.key")
    if not r.ready(seconds=20):
        print(title, "; the node does not start:", r.log("node0").splitlines()[-1])
        return None
    if not r.names() and r.seed(1, "shop-1")[0]:
        broken("the seeder failed")
    wire.clear()
    stats = r.instance(1, FLEETWARM_CACHE="127.0.0.1:%d" % (port + 1))
    stats["pack_bytes"] or broken("the instance got no pack")
    open(r.work + "/wire", "wb").write(b"".join(wire))
    r.stop(0)
    peek = os.path.dirname(os.path.abspath(__file__)) + "/Peek.java"
    code, said = r.run(
        "-cp",
        home + "/lib/tools/*",
        peek,
        "wire",
        launcher=os.environ["JAVA_HOME"] + "/bin/java",
        FLEETWARM_KEY_FILE="",
    )
    code and broken(said)
    print("%s; expected 0 segments opened without a key, got %s" % (title, said))
    return int(said.split()[0])


threading.Thread(target=tap, args=(socket.create_server(("127.0.0.1", port + 1)),), daemon=True).start()
r.run("keygen", r.work + "/new.key")
old, new = open(r.key).read(), open(r.work + "/new.key").read()
opened("control, two keys", old + new) == 0 or broken("the control failed")
sys.exit(1 if opened("the same key twice", old + old) else 0)
