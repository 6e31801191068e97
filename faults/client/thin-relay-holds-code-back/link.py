"""A link of argv[3] bytes a second from the local port argv[1] to argv[2]."""

import contextlib
import socket
import sys
import threading
import time

wire = threading.Lock()


def carry(source, sink):
    with contextlib.suppress(OSError):
        while piece := source.recv(16384):
            if len(piece) > 1000:
                with wire:
                    time.sleep(len(piece) / int(sys.argv[3]))
            sink.sendall(piece)
        sink.shutdown(socket.SHUT_RDWR)


server = socket.create_server(("127.0.0.1", int(sys.argv[1])))
print("ready", flush=True)
while True:
    near, far = server.accept()[0], socket.create_connection(("127.0.0.1", int(sys.argv[2])))
    for ends in (near, far), (far, near):
        ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        threading.Thread(target=carry, args=ends, daemon=True).start()
