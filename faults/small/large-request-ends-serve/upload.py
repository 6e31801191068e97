"""Sends so many requests of 1,000,000 bytes side by side, over a second, and prints whether each got an answer."""

import socket
import sys
import time

port, count = map(int, sys.argv[1:])
try:
    clients = [socket.create_connection(("127.0.0.1", port), 30) for _ in range(count)]
    for client in clients:
        client.sendall(b"POST /handle HTTP/1.1\r\nContent-Length: 1000000\r\n\r\n")
    for _ in range(20):
        time.sleep(0.05)
        for client in clients:
            client.sendall(b"x" * 50_000)
    print("all answered" if all(client.recv(100) for client in clients) else "no answer")
except OSError:
    print("no answer")
