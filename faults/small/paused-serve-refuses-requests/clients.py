"""clients.py PORT COUNT BYTES: so many downloads of 12 MB are unread for a second, while a request of that size comes."""
import http.client
import sys
import time
from concurrent.futures import ThreadPoolExecutor


def send(body):
    connection = http.client.HTTPConnection("127.0.0.1", int(sys.argv[1]), timeout=60)
    connection.request("POST", "/handle", body)
    return connection


def receive(connection):
    try:
        response = connection.getresponse()
        return f"{response.status} {response.read()[:70].decode().strip()}"
    except (http.client.HTTPException, OSError):
        return "cut off"


downloads = [send("12000000") for _ in range(int(sys.argv[2]))]
time.sleep(2)
asker = send("3".ljust(int(sys.argv[3])))
time.sleep(1)
with ThreadPoolExecutor(len(downloads)) as pool:
    list(pool.map(receive, downloads))
print(receive(asker))
