#!/bin/sh
# If one domain of resolv.conf's search list gets no answer, a client never looks up the node's full name.
. "$(dirname "$0")/../../lib/clients/private.sh"
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/../../lib/clients/Hot.java"
echo 'cache.prod.test A 127.0.0.1' >zone
printf 'nameserver 127.0.0.1\nsearch svc.cluster.test corp.test\noptions ndots:5 timeout:1 attempts:1\n' >resolv.conf
mount --bind resolv.conf /etc/resolv.conf || broken "cannot mount"
python3 "$here/../../lib/clients/dns.py" zone >>questions &
dns=$!
trap 'kill "$node" "$dns"; wait; rm -rf "$work"' EXIT
sleep 1

reachable() {
  "$launcher" java --cache "cache.prod.test:$port" --stats stats.json -- $jvm -cp classes Hot "$1" >out 2>err
  sed -n 's/.*"cache_reachable": \([01]\).*/\1/p' stats.json
}
control=$(reachable 3)
echo "control, all domains answer: cache_reachable $control"
[ "$control" = 1 ] || broken "the control failed: $(cat err)"

# The name server is well, but cannot reach the one for corp.test.
echo 'cache.prod.test.corp.test SILENT' >>zone
system=$(python3 -c 'import socket; print(socket.getaddrinfo("cache.prod.test", 1)[0][4][0])')
echo "control, the system's lookup while corp.test is silent: $system"
[ -n "$system" ] || broken "the control failed"
: >questions
got=$(reachable 40)
echo "expected: cache_reachable 1"
echo "got, after 40 s: cache_reachable $got; $(grep -c '^cache.prod.test ' questions) questions for the name itself"
sed 's/^/  /' err
[ "$got" = 1 ]
