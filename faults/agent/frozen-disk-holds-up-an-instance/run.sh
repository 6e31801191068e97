#!/bin/sh
# While the disk of /var/tmp is frozen, an instance keeps revoked code and cannot end, though its service never uses that disk.
# It needs root and a loop device. If it is killed amid the freeze, thaw that device by hand, so it is not for every run.
# shellcheck disable=SC2317
[ -n "${HAS_OWN_MOUNTS-}" ] || HAS_OWN_MOUNTS=1 exec unshare -mpf --mount-proc --kill-child sh "$0" "$@"
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../overlay-in-memory-passes-for-a-disk/cellar.sh"
{ truncate -s 3G disk && mkfs.ext4 -q disk && mkdir mounted && mount -o loop disk mounted && mount --bind mounted /var/tmp; } ||
  broken "it needs a loop device"
umount mounted
trap 'fsfreeze -u /var/tmp; exit 2' HUP INT TERM

# start: gives an instance with cached code.
start() {
  : >installs.log
  "$launcher" java -- $jvm $logged Cellar 1000 <input >out 2>got.err &
  pid=$!
  exec 9>input
  await has_code
}

# within SECONDS CONDITION
within() {
  deadline=$(($(date +%s) + $1))
  until "$2"; do
    [ "$(date +%s)" -le "$deadline" ] || return 1
    sleep 0.1
  done
}
has_heard() { grep -q revoked got.err; }
has_ended() { ! grep -qs '^State:.[^Z]' /proc/"$pid"/task/*/status; }

# The second instance has no /var/tmp that is frozen, and is the control.
start
frozen=$pid
exec 8>&9 9>&-
mv got.err frozen.err
rm input && mkfifo input
printf '%s\n' '#!/bin/sh' "exec unshare -m sh -c 'umount /var/tmp && exec \"\$@\"' sh '$launcher' \"\$@\"" >beside
chmod +x beside
real=$launcher launcher=./beside
start
launcher=$real

(fsfreeze -f /var/tmp && fill && "$launcher" revoke "$build" >revoke.out 2>&1) || {
  fsfreeze -u /var/tmp
  broken "$(cat revoke.out)"
}
printf '%s\n' 'it drops the code' 'it ends on SIGTERM' >expected
for title in 'the control, on another disk' 'on the frozen disk'; do
  if within 20 has_heard; then echo 'it drops the code'; else echo 'it keeps the code for over 20 s'; fi >got
  end_children TERM "$pid"
  if within 20 has_ended; then echo 'it ends on SIGTERM'; else echo 'it is still there 20 s after SIGTERM'; fi >>got
  compare "$title"
  pid=$frozen
  [ ! -f frozen.err ] || mv frozen.err got.err
done
fsfreeze -u /var/tmp
wait "$frozen"
finish
