"""Sends about four messages a second to the local port argv[1], with a gap of half a second in every two."""

import socket
import sys
import time

while True:
    try:
        with socket.create_connection(("127.0.0.1", int(sys.argv[1]))) as peer:
            while True:
                time.sleep(2 - time.monotonic() % 2)
                while time.monotonic() % 2 < 1.55:
                    peer.sendall(b"one request")
                    if peer.recv(1):
                        print("answered", flush=True)
                    time.sleep(0.14)
    except OSError:
        time.sleep(0.1)
