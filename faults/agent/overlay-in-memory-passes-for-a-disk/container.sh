# shellcheck shell=sh disable=SC2034,SC2154,SC2086,SC2317
# A container that leaves plain java a tenth spare. Source it after cellar.sh.
# The control group is a folder of files that follows the process's anonymous memory and the tmpfs at "ram".
unshare -rm true || broken "it needs user namespaces"
fill
mkdir group ram
echo '0::/' >cgroup

# It fails once the process has ended.
measure() {
  used=$(awk '/^RssAnon/ { print $2 }' "/proc/$pid/status" 2>/dev/null) && [ -n "$used" ] || return
  pages=$(stat -f -c '%T %b %f' "/proc/$pid/cwd/ram" 2>/dev/null | awk '$1 == "tmpfs" { print $2 - $3 }')
  used=$((used + 4 * ${pages:-0}))
  peak=$((used > peak ? used : peak))
  echo $((used << 10)) >next && mv next group/memory.current
}

has_all() {
  measure && curl -s --noproxy '*' "http://127.0.0.1:$((port + 200))/metrics" >metrics &&
    grep -q '^fleetwarm_instance_pack_fetch_seconds.* [0.]*[1-9]' metrics && has_code
}

peak=0
"$bin/java" $jvm Cellar 1000 </dev/null >expected &
pid=$!
while measure; do sleep 0.01; done
wait $pid
echo "exit $?" >>expected
limit=$((peak * 11 / 10))
echo "plain java took $((peak >> 10)) MiB, so the limit is $((limit >> 10))"
echo $((limit << 10)) >group/memory.max

# contained TITLE COMMAND: the command runs in the container first. This kills as the kernel would.
contained() {
  peak=0
  : >installs.log
  echo 0 >group/memory.current
  unshare -rm sh -c "mount -t tmpfs none ram && $2 && mount --bind group /sys/fs/cgroup &&
    mount --bind cgroup /proc/\$\$/cgroup && exec \"\$@\"" sh \
    "$launcher" java --metrics "127.0.0.1:$((port + 200))" -- $jvm $logged Cellar 1000 <input >got 2>got.err &
  pid=$!
  exec 9>input
  await has_all
  exec 9>&-
  while measure; do
    [ "$used" -le "$limit" ] || end_children KILL $pid
    sleep 0.01
  done
  wait $pid
  echo "exit $?" >>got
  [ "$peak" -le "$limit" ] || echo 'it passed its limit' >>got
  echo "$1, it peaked at $((peak >> 10)) MiB"
  compare "$1"
}
