"""clients.py PORT COUNT: so many clients ask for 12 MB each, and read only once the server has seen them all."""
import http.client
import sys
from concurrent.futures import ThreadPoolExecutor

SIZE = 12_000_000


def send(method, path, body=None):
    connection = http.client.HTTPConnection("127.0.0.1", int(sys.argv[1]), timeout=60)
    connection.request(method, path, body)
    return connection


def receive(connection):
    try:
        response = connection.getresponse()
        return f"{response.status} {'whole' if response.read() == b'x' * SIZE else 'wrong'}"
    except (http.client.HTTPException, OSError):
        return "cut off"


clients = [send("POST", "/handle", str(SIZE)) for _ in range(int(sys.argv[2]))]
for _ in range(2):
    print("live", send("GET", "/live").getresponse().status)
with ThreadPoolExecutor(len(clients)) as pool:
    print(*sorted(set(pool.map(receive, clients))), sep=", ")
