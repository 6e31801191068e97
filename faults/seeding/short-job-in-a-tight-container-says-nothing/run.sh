#!/bin/sh
# A job that ends before it may bid, as its container is tight and it still grows, never seeds and does not say why.
# The control group is a folder of files in a mount namespace.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/waves.sh"
unshare -rm true || broken "it needs user namespaces"
jvm="$jvm -XX:-UseContainerSupport" # The JVM would need more of the files.
mkdir group
echo '0::/' >cgroup
echo $((512 << 20)) >group/memory.max
grow() { echo $(((used += 5) << 20)) >next && mv next group/memory.current; }
is_cold() { grow && sleep 1 && grep -q 'starting cold' instance.err; }

mkfifo input

# run_job OPTION...: it ends once it has found the cache empty.
run_job() {
  used=130
  grow
  : >instance.err
  # shellcheck disable=SC2016
  unshare -rm sh -c 'mount --bind group /sys/fs/cgroup && mount --bind cgroup /proc/$$/cgroup && exec "$@"' sh \
    "$launcher" java --auto-seed --name case "$@" -- $jvm Waves <input >instance.out 2>instance.err &
  pid=$!
  exec 9>input
  await "an instance that has found the cache empty" is_cold
  [ $# = 0 ] || await "its draw" grep -q 'drawn as a control' instance.err
  exec 9>&-
  wait $pid
}

run_job
echo 'not seeding: it ended before its memory had stopped growing' >expected
grep -oFf expected instance.err >got || cp instance.err got
compare "its standard error"

run_job --controls 100
: >expected
grep 'not seeding' instance.err >got
compare "a control, which never seeds, does not blame its memory"
finish
