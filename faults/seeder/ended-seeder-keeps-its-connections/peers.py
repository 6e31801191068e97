"""peers.py NODE COMMAND...: says which peers of an ended service learn of that within 5 s, while its cache is paused."""
import contextlib
import os
import select
import signal
import socket
import subprocess
import sys
import time


def is_refused():
    with socket.socket(socket.AF_UNIX) as caller:
        caller.setblocking(False)
        try:
            caller.connect("socket")
        except OSError as e:
            return isinstance(e, ConnectionRefusedError)


node = int(sys.argv[1])
for name in ("socket", "helper-ended"):
    with contextlib.suppress(OSError):
        os.remove(name)
server = socket.create_server(("127.0.0.1", 0))
service = subprocess.Popen(
    [*sys.argv[2:], str(server.getsockname()[1])], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
)
assert service.stdout.readline() == "ready\n"
session = server.accept()[0]
peers = {
    "a server at which it has a session": lambda: select.select([session], [], [], 0)[0],
    "a caller of its Unix socket": is_refused,
    "a helper that reads from it": lambda: os.path.exists("helper-ended"),
}
os.kill(node, signal.SIGSTOP)
try:
    service.stdin.close()
    service.stdout.readline()
    end = time.monotonic() + 5
    while time.monotonic() < end and not all(knows() for knows in peers.values()):
        time.sleep(0.2)
    for peer, knows in peers.items():
        print(peer + (": sees the end" if knows() else ": takes it for alive"))
finally:
    os.kill(node, signal.SIGCONT)
print(f"exit {service.wait()}")
