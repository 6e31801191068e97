#!/bin/sh
# If a node's name has an A and an AAAA record, a client never tries the IPv6 address.
. "$(dirname "$0")/../../lib/clients/private.sh"
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/../../lib/clients/Hot.java" "$here/Plain.java"
kill "$node"
wait "$node" 2>/dev/null
"$launcher" node --listen "[::1]:$port" --peers "[::1]:$port" --data six >node.log 2>&1 &
node=$!
until "$launcher" status --cache "[::1]:$port" >/dev/null 2>&1; do kill -0 "$node" || broken "$(cat node.log)"; done

# Only the IPv6 address leads to the node, as for an instance in an IPv6-only network.
printf 'dns.test A 127.0.0.2\ndns.test AAAA ::1\n' >zone
printf '127.0.0.1 localhost\n127.0.0.2 hosts.test\n::1 hosts.test\n' >hosts
echo 'nameserver 127.0.0.1' >resolv.conf
{ mount --bind hosts /etc/hosts && mount --bind resolv.conf /etc/resolv.conf; } || broken "cannot mount"
python3 "$here/../../lib/clients/dns.py" zone >questions &
dns=$!
trap 'kill "$node" "$dns"; wait; rm -rf "$work"' EXIT
sleep 1

reachable() {
  "$launcher" java --cache "$1:$port" --stats stats.json -- $jvm -cp classes Hot "$2" >out 2>err
  sed -n 's/.*"cache_reachable": \([01]\).*/\1/p' stats.json
}
echo "control, the system's lookup: $("$bin/java" -cp classes Plain dns.test "$port" || echo failed)"
control=$(reachable hosts.test 4)
echo "control, the same two addresses in the hosts file: cache_reachable $control"
[ "$control" = 1 ] || broken "the control failed: $(cat err)"
: >questions
got=$(reachable dns.test 20)
echo "expected, with the addresses in DNS: cache_reachable 1"
echo "got, after 20 s: cache_reachable $got; $(grep -ac ' 1$' questions) questions for A, $(grep -ac ' 28$' questions) for AAAA"
sed 's/^/  /' err
[ "$got" = 1 ]
