#!/bin/sh
# The service's own process writes the file of entries, and so could not end while that disk is frozen.
# shellcheck disable=SC2317,SC2086
# This shell is the first process, and reaps orphans.
[ $$ = 1 ] || exec unshare -rpf --mount-proc --kill-child sh "$0" "$@"
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../overlay-in-memory-passes-for-a-disk/cellar.sh"
unshare -rpf true || broken "it needs user namespaces"
fill

# Most of the pack must lie in the file.
has_file() {
  file=$(find "/proc/$jvm_pid/fd" -lname '*/.fleetwarm-*' 2>/dev/null | head -n 1)
  [ -n "$file" ] && [ "$(stat -L -c %s "$file")" -gt 50000000 ] && has_code
}
children_of() { cat "/proc/$1"/task/*/children 2>/dev/null | xargs; }
is_started() { jvm_pid=$(children_of "$pid") && [ -n "$jvm_pid" ] && has_file; }

"$launcher" java -- $jvm $logged Cellar 1000 <input >out 2>got.err &
pid=$! jvm_pid=$!
exec 9>input
await has_file
keeper=$(find /proc/[0-9]*/fd -lname "$(readlink "$file")" 2>/dev/null | cut -d / -f 3 | grep -vx "$pid")
printf '%s\n' 'children: ' 'another process has the file' 'exit 0' 'that process ends too' >expected
echo "children: $(children_of "$pid")" >got
if [ -n "$keeper" ]; then
  echo 'another process has the file' >>got
  kill -STOP "$keeper" # As a frozen disk would stop it.
fi
exec 9>&-
wait "$pid"
echo "exit $?" >>got
if [ -n "$keeper" ]; then
  kill -CONT "$keeper"
  tries=0
  while [ -e "/proc/$keeper/exe" ] && [ $((tries += 1)) -lt 600 ]; do sleep 0.1; done
  [ -e "/proc/$keeper/exe" ] || echo 'that process ends too' >>got
fi
compare 'an ordinary process'

: >installs.log
unshare -rpf --mount-proc "$launcher" java -- $jvm $logged Cellar 1000 <input >out 2>got.err &
pid=$!
exec 9>input
await is_started
printf '%s\n' 'children: ' 'exit 0' >expected
echo "children: $(children_of "$jvm_pid")" >got
exec 9>&-
wait "$pid"
echo "exit $?" >>got
compare "a container's first process"
finish
