#!/bin/sh
# Under version 1 of control groups, an instance is chosen to seed though a group above its container has no room for that.
# The control group is a folder of files in a mount namespace.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/waves.sh"
unshare -rm true || broken "it needs user namespaces"
mkdir -p groups/memory
echo '4:memory:/task/app' >cgroup
echo 9223372036854771712 >groups/memory/memory.limit_in_bytes
echo $((400 << 20)) >groups/memory/memory.usage_in_bytes
has_decided() { grep -Eq 'chosen to seed|not seeding' instance.err; }
mkfifo input

# try MIB DECISION
try() {
  echo "hierarchical_memory_limit $(($1 << 20))" >groups/memory/memory.stat
  : >instance.err
  # shellcheck disable=SC2016
  unshare -rm sh -c 'mount --bind groups /sys/fs/cgroup && mount --bind cgroup /proc/$$/cgroup && exec "$@"' sh \
    "$launcher" java --auto-seed --name "under$1" -- $jvm -XX:-UseContainerSupport Waves <input >out 2>instance.err &
  pid=$!
  exec 9>input
  await "a decision" has_decided
  echo "$2" >expected
  grep -Eo -m 1 'chosen to seed|not seeding: its memory limit' instance.err >got
  exec 9>&-
  wait $pid
  compare "400 MiB in use, and an outer limit of $1"
}
try 2048 'chosen to seed'
try 512 'not seeding: its memory limit'
finish
