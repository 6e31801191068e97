import contextlib
import re
import signal
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Rig, broken, until

VOTE_BYTES = 118  # Only a retire's last request is longer, as it has the holds' tokens.
rig = Rig(sys.argv[1])
rig.up()


def pump(source, sink, is_request):
    """Passes everything on, but kills the last node when the first vote comes by."""
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            length = re.search(rb"content-length: (\d+)", data, re.I)
            if is_request and length and int(length[1]) > VOTE_BYTES:
                rig.stop(2, signal.SIGKILL)
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def serve(door, port):
    while True:
        caller = door.accept()[0]
        try:
            node = socket.create_connection(("127.0.0.1", port))
        except OSError:
            caller.close()
            continue
        for ends in (caller, node, True), (node, caller, False):
            threading.Thread(target=pump, args=ends, daemon=True).start()


ports = [int(address.split(":")[1]) for address in rig.addresses]
for port in ports:
    threading.Thread(target=serve, args=(socket.create_server(("127.0.0.1", port + 3)), port), daemon=True).start()
doors = ",".join(f"127.0.0.1:{port + 3}" for port in ports)


def revokes(version, during_a_retire):
    name = f"shop-{version}"
    if rig.seed(version, name, "--batch")[0] or not rig.names().get(name):
        broken("the build was not seeded")
    instance = rig.spawn(name, "java", "--", *rig.build(version), "300000", "slow")
    time.sleep(5)
    print(f"== a node dies {'during a retire' if during_a_retire else 'with no retire'}")
    if during_a_retire:
        # The votes stay open for only 18 s, most of which the tool waits.
        retire = ThreadPoolExecutor().submit(rig.run, "retire", name, FLEETWARM_CACHE=doors)
        until(lambda: retire.done() or rig.nodes[2].poll() is not None, 180)
    else:
        rig.stop(2, signal.SIGKILL)
    time.sleep(0 if during_a_retire else 10)
    states = [rig.get(node, "/ready")[1].strip() for node in (0, 1)]
    if states != ["ready", "ready"]:
        broken(f"the others are {states}")
    status, said = rig.run("revoke", "--expect", "1", name)
    dropped = until(lambda: "revoked" in rig.log(name), 3)
    print("expected: the other two are ready, so the revocation is saved, and the instance drops the code")
    print(f"got:      revoke {status}, dropped: {dropped}; {said.splitlines()[-1]}", flush=True)
    if during_a_retire and "may yet be retired" not in retire.result()[1]:
        broken("the node did not die between hold and vote: " + retire.result()[1])
    instance.kill()
    rig.start(2)
    if not rig.ready():
        broken("the node did not come back")
    is_saved = status == 0 and "confirmed: 1;" in said
    time.sleep(3)
    rig.spawn(f"late-{version}", "java", "--", *rig.build(version), "300000", "slow")
    stays = until(lambda: "code is revoked" in rig.log(f"late-{version}"), 30)
    print(f"          still revoked once the node is back: {stays}", flush=True)
    if not is_saved:
        return False
    status, said = rig.run("revoke", "--expect", "1", "--timeout", "60s", re.search(r"revoked (\w+)", said)[1])
    print(f"          and then revoke {status}; {said.splitlines()[-1]}", flush=True)
    return dropped and stays and status == 0 and "confirmed: 1;" in said


if not revokes(1, False):
    broken("revoke fails with no retire too")
sys.exit(0 if revokes(2, True) else 1)
