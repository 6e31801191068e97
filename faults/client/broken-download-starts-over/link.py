"""A link from the local port argv[1] to argv[2]. After argv[3] bytes it makes the file "broken", and is down until "mended" exists."""
import contextlib
import os
import socket
import sys
import threading

left = int(sys.argv[3])


def is_down():
    return left <= 0 and not os.path.exists("mended")


def carry(source, sink):
    global left
    with contextlib.suppress(OSError):
        while not is_down() and (piece := source.recv(65536)):
            sink.sendall(piece)
            left -= len(piece)
    if is_down():
        open("broken", "w").close()
    for end in source, sink:
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)


server = socket.create_server(("127.0.0.1", int(sys.argv[1])))
while True:
    near = server.accept()[0]
    if is_down():
        near.close()
        continue
    far = socket.create_connection(("127.0.0.1", int(sys.argv[2])))
    for ends in (near, far), (far, near):
        threading.Thread(target=carry, args=ends, daemon=True).start()
