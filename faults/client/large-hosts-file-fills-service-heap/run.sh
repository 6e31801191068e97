#!/bin/sh
# With a large /etc/hosts and a cache given by name, the client fills the heap and the service dies.
# shellcheck disable=SC2002
. "$(dirname "$0")/../../lib/clients/private.sh"
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Service.java"
printf '127.0.0.1 localhost\n127.0.0.1 cache-0 cache-1 cache-2\n' >hosts
mount --bind hosts /etc/hosts || broken "cannot mount"
# The cache is down.
kill "$node"
wait "$node" 2>/dev/null
node=''
FLEETWARM_CACHE=cache-0:$port,cache-1:$port,cache-2:$port
service="-Xmx64m -XX:+ExitOnOutOfMemoryError -cp classes Service"

plain $service
instance - $service
cmp -s expected got || broken "the control with a small hosts file failed: $(cat got got.err)"
echo "control, a hosts file of 2 lines: $(cat got | tr '\n' ' ')"

# As a list of blocked hosts has it.
seq 1 150000 | sed 's/.*/0.0.0.0 ads&.tracker.example/' >>hosts
plain $service
grep -q served expected || broken "plain java failed"
FLEETWARM_CACHE=127.0.0.1:$port instance - $service
cmp -s expected got || broken "the control with an address failed: $(cat got got.err)"
echo "control, a hosts file of $(du -m hosts | cut -f1) MB and the cache by address: $(cat got | tr '\n' ' ')"
FLEETWARM_CACHE=cache-0:$port,cache-1:$port,cache-2:$port
instance - $service
compare "the same file, and the cache by name"
head -4 got.err >>report
finish
