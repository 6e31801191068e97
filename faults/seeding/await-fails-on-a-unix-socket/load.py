"""Sends up to 200 requests a second, each on a connection of its own. It takes the server's arguments."""

import socket
import sys
import time

is_tcp = sys.argv[1] == "tcp"
while True:
    try:
        with socket.socket(socket.AF_INET if is_tcp else socket.AF_UNIX) as peer:
            peer.connect(("127.0.0.1", int(sys.argv[2])) if is_tcp else sys.argv[1] + ".socket")
            peer.sendall(b"one request\n")
            if peer.recv(100):
                print("answered", flush=True)
        time.sleep(0.005)
    except OSError:
        time.sleep(0.1)
