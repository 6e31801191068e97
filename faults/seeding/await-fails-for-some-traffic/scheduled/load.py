"""Sends up to 100 messages a second to a local port, each on a connection of its own."""

import contextlib
import socket
import sys
import time

while True:
    with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", int(sys.argv[1]))) as peer:
        peer.send(b"GET / HTTP/1.0\r\n\r\n")
        if peer.makefile("rb").read():
            print("answered", flush=True)
    time.sleep(0.01)
