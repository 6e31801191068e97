"""clients.py PORT COUNT: for 25 s so many clients fetch 12 MB again and again, and read without a pause."""
import http.client
import sys
import time
from concurrent.futures import ThreadPoolExecutor

SIZE = 12_000_000
END = time.monotonic() + 25


def fetch(_):
    """Returns the number of answers, and the longest wait for a head."""
    connection = http.client.HTTPConnection("127.0.0.1", int(sys.argv[1]), timeout=90)
    answers = longest = 0
    room = bytearray(1 << 16)
    while (start := time.monotonic()) < END:
        try:
            connection.request("POST", "/handle", str(SIZE))
            response = connection.getresponse()
            longest = max(longest, time.monotonic() - start)
            while response.readinto(room):
                pass
            answers += 1
        except (http.client.HTTPException, OSError):
            connection.close()
    return answers, longest


with ThreadPoolExecutor(int(sys.argv[2])) as pool:
    answers, waits = zip(*pool.map(fetch, range(int(sys.argv[2]))))
print(f"answers to each: {sorted(answers)}; longest wait {max(waits):.1f} s", file=sys.stderr)
print("a request waited for over 15 s" if max(waits) > 15 else "every request had its turn")
