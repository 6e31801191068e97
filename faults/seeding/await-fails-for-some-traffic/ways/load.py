"""Sends up to 200 messages a second to the local port argv[2], by UDP if argv[1] says so."""

import socket
import sys
import time

while True:
    try:
        with socket.socket(type=socket.SOCK_DGRAM if sys.argv[1] == "udp" else socket.SOCK_STREAM) as peer:
            peer.connect(("127.0.0.1", int(sys.argv[2])))
            while peer.send(b"one request") and peer.recv(1):
                print("answered", flush=True)
                time.sleep(0.005)
    except OSError:
        time.sleep(0.1)
