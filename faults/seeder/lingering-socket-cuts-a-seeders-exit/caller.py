"""caller.py PORT COMMAND...: calls the service, reads none of its answer, runs BEFORE_SIGNAL, and sends SIGTERM."""
import os
import socket
import subprocess
import sys
import time

service = subprocess.Popen(sys.argv[2:], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
assert service.stdout.readline() == "ready\n"
with socket.socket() as caller:
    caller.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    caller.connect(("127.0.0.1", int(sys.argv[1])))
    assert service.stdout.readline() == "sent\n"
    subprocess.run(os.environ["BEFORE_SIGNAL"], shell=True, check=True, stdout=sys.stderr)
    signalled = time.monotonic()
    service.terminate()
    print("exit", service.wait())
    print(f"it ended {time.monotonic() - signalled:.1f} s after SIGTERM", file=sys.stderr)
