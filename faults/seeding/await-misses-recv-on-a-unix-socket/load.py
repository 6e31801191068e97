"""Sends about ten requests a second on one connection to the Unix socket argv[1]."""

import socket
import sys
import time

with socket.socket(socket.AF_UNIX) as peer:
    while peer.connect_ex(sys.argv[1]):
        time.sleep(0.1)
    while peer.send(b"one request") and peer.recv(1):
        print("answered", flush=True)
        time.sleep(0.07)
