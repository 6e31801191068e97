#!/bin/sh
# An instance that is chosen to seed while C2 has a long queue gives up after a minute, and says that its JDK is not supported.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Busy.java"
core=$(cut -d ' ' -f 39 /proc/self/stat) # Cases that ran at once would all meet on a fixed one.

# start NAME LOG TRAFFIC: one instance on one core.
start() {
  taskset -c "$core" "$launcher" java --auto-seed --name "$1" -- $jvm -cp classes Busy "$3" >"$2" 2>&1 </dev/null &
  pid=$!
}

# says LOG SECONDS PATTERN
says() {
  until=$(($(date +%s) + $2))
  until grep -qsE "$3" "$1"; do
    [ "$(date +%s)" -lt "$until" ] || return 1
    sleep 0.2
  done
}

# replaces TITLE NAME: the first two pods are chosen, and are stopped while a third one serves. That one takes their place.
replaces() {
  start "$2" "$2-1.log" none
  first=$pid
  start "$2" "$2-2.log" none
  second=$pid
  says "$2-1.log" 30 'chosen to seed' && says "$2-2.log" 30 'chosen to seed' || broken "no two seeders were chosen"
  start "$2" "$2.log" traffic
  sleep 15
  end_children TERM "$first" "$second"
  says "$2.log" 40 'chosen to seed' || {
    end_children KILL "$pid"
    broken "nobody was chosen: $(cat "$2.log")"
  }
  touch traffic
  says "$2.log" 100 'not seeding|is profiling the service'
  [ -z "${QUEUE-}" ] || "$bin/jcmd" "$pid" Compiler.queue | grep -n -e ' queue' -e Probe
  end_children KILL "$pid"
  wait "$first" "$second" "$pid" 2>/dev/null
  rm traffic
  echo "== $1"
  echo "expected: it seeds"
  echo "got:      $(grep 'not seeding' "$2.log" || echo 'it seeds')"
  ! grep -q 'not seeding' "$2.log"
}

replaces 'control: its traffic begins once it has been chosen' quiet || broken "the control failed"
touch traffic
replaces 'it has had traffic for 15 s' busy
