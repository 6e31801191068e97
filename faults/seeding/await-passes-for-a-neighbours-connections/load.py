"""Sends about ten requests a second to the local port argv[1], each on a connection of its own."""

import contextlib
import socket
import sys
import time

while True:
    with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", int(sys.argv[1]))) as peer:
        peer.sendall(b"one request")
        peer.recv(1)
    time.sleep(0.08)
