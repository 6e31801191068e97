"""Sends up to 200 requests a second to the local port argv[1], each on a connection of its own."""

import socket
import sys
import time

while True:
    try:
        with socket.create_connection(("127.0.0.1", int(sys.argv[1]))) as peer:
            peer.sendall(b"one request\n")
            if peer.recv(100):
                print("answered", flush=True)
        time.sleep(0.005)
    except OSError:
        time.sleep(0.1)
