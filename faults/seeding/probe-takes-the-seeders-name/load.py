import socket
import sys
import time

end = time.time() + 400
while time.time() < end:
    try:
        with socket.create_connection(("127.0.0.1", int(sys.argv[1]))) as link:
            for number in range(10_000):
                link.sendall(b"%d\n" % number)
                link.recv(100)
                time.sleep(0.0001)
    except OSError:
        time.sleep(0.1)
