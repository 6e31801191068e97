"""Peers call each other through relays, which are cut. The seeder reaches every node all the time."""

import os
import socket
import subprocess
import sys
import threading
import time

sys.dont_write_bytecode = True
here = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, here + "/../../lib/operator")
from rig import JVM, Rig, broken, until  # noqa: E402

rig = Rig(sys.argv[1])
is_cut = threading.Event()
sockets = []


def end(*some):
    for each in some:
        try:
            each.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def pump(source, sink):
    try:
        while data := source.recv(65536):
            sink.sendall(data)
    except OSError:
        pass
    end(source, sink)


def relay(server, port):
    while True:
        near, _ = server.accept()
        try:
            if is_cut.is_set():
                raise ConnectionResetError
            far = socket.create_connection(("127.0.0.1", port))
        except OSError:
            near.close()
            continue
        sockets.extend([near, far])
        for pair in (near, far), (far, near):
            pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=pump, args=pair, daemon=True).start()


ports = [int(address.split(":")[1]) for address in rig.addresses]
peers = [f"127.0.0.1:{port + 10}" for port in ports]
for i, port in enumerate(ports):
    threading.Thread(target=relay, args=(socket.create_server(("127.0.0.1", port + 10)), port), daemon=True).start()
    words = "--listen", rig.addresses[i], "--advertise", peers[i], "--peers", ",".join(peers), "--data", rig.data(i)
    rig.spawn(f"node{i}", "node", *words)
rig.ready() or broken(rig.log("node0"))


subprocess.run([os.environ["JAVA_HOME"] + "/bin/javac", "-d", rig.work + "/classes", here + "/Batch.java"])


def trial(name, cuts):
    seeder = rig.spawn(
        name, "java", "--seed", "--batch", "--name", name, "--", *JVM, "-cp", "classes", "Batch", name + ".go"
    )
    until(lambda: name in rig.names(), 20) or broken("the seeder gave no name")
    if cuts:
        is_cut.set()
        end(*sockets)
        until(lambda: all("cut off" in rig.get(i, "/ready")[1] for i in range(3)), 10) or broken("no cut")
    start = time.time()
    open(f"{rig.work}/{name}.go", "w").close()
    status = seeder.wait()
    seconds = time.time() - start
    is_cut.clear()
    rig.ready() or broken("the nodes are not back")
    code, said = rig.run("await", "--name", name, "--timeout", "3s")
    print(f"== {name}\nexpected: await exits with 0\ngot:      await exits with {code}: {said}")
    print(f"          the seeder exited with {status}, {seconds:.0f} s after its input came")
    return code == 0


trial("control", False) or broken("the control failed")
sys.exit(0 if trial("peers-cut", True) else 1)
