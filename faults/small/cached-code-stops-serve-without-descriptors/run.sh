#!/bin/sh
# A server whose clients have taken all its descriptors ends when cached code arrives.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
cat >Fees.java <<'END'
public class Fees {
  public static String handle(String request) {
    return "fee " + Long.parseLong(request) * 29 / 1000;
  }
}
END
guest classes Fees.java
seq 300000 | "$launcher" replay --seed -cp classes Fees >seeder.out 2>&1 || broken "the seeder failed: $(tail -1 seeder.out)"

# The node answers only once the clients are in.
nodes="$node $(cat "/proc/$node/task/"*/children)"
http=$((${FIRST_PORT:-18700} + 196))
kill -STOP $nodes
: >serve.log
prlimit --nofile=128 "$launcher" serve --listen "127.0.0.1:$http" -cp classes Fees 2>serve.log &
server=$!
until grep -q serving serve.log || ! kill -0 $server 2>/dev/null; do sleep 0.1; done
python3 - $http $nodes >got 2>&1 <<'END'
import http.client, os, re, signal, socket, sys, time

port = int(sys.argv[1])
client = http.client.HTTPConnection("127.0.0.1", port, timeout=60)


def ask(method, path, body=None):
    client.request(method, path, body)
    return client.getresponse().read().decode()


ask("GET", "/live")
idle = [socket.create_connection(("127.0.0.1", port)) for _ in range(200)]
time.sleep(1)
for node in sys.argv[2:]:
    os.kill(int(node), signal.SIGCONT)
installed = False
for _ in range(600):
    time.sleep(0.1)
    ask("POST", "/handle", "1000")
    installed = bool(re.search(r"installed_from_cache\S* [1-9]", ask("GET", "/metrics")))
    if installed:
        break
print(ask("POST", "/handle", "1000"), "with cached code" if installed else "without cached code")
END
kill -CONT $nodes
kill $server 2>/dev/null
wait $server
echo "exit $?" >>got
printf 'fee 29 with cached code\nexit 143\n' >expected
compare "a request after 200 idle clients, with 128 descriptors"
sed 's/^/log:      /' serve.log | head >>report
finish
