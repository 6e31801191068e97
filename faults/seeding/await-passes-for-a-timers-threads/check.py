"""Sends a health check each second to the local port argv[1]."""

import contextlib
import socket
import sys
import time

while True:
    with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", int(sys.argv[1]))) as peer:
        peer.sendall(b"GET / HTTP/1.0\r\n\r\n")
        peer.recv(999)
    time.sleep(1)
