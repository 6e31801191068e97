#!/bin/sh
# Sharing.save() says that all is saved, though the installed code's publish was withdrawn when other code of its routine ended.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
compile classes -cp "$api" "$here/Engine.java"
engine() { timeout 200 "$bin/java" $jvm -cp "$api:classes" Engine "$@" 2>>engine.err; }

# The cache is down while the engine compiles, so that no publish leaves by chance. It is back before the call of save.
restart_cache() {
  deadline=$(($(date +%s) + 120))
  until grep -q compiled written || [ "$(date +%s)" -gt "$deadline" ]; do sleep 0.1; done
  start_cache "$launcher" "data$try"
}

# is_saved STORY TITLE
is_saved() {
  stop_cache
  : >written
  rm -f input && mkfifo input
  engine "$1" write <input >written &
  writer=$!
  exec 9>input
  restart_cache 9>&-
  exec 9>&-
  wait "$writer"
  first=$(tail -1 written) second=$(engine "$1" read)
  echo "== $2"
  echo 'expected: save() gives a reason, or the next process runs good'
  echo "got:      the first process $first; the next $second"
  case "$first/$second" in
  'runs good, save=""/runs good' | 'runs good, save="'?*'"/runs '*) ;;
  'runs good, save=""/runs '*) return 1 ;;
  *) broken "the engine failed: $(cat engine.err)" ;;
  esac
}

is_saved control 'control: the old code breaks, and then the good code is submitted' || broken "the control failed"
is_saved replaced 'the good code is submitted, and then the old code is given up' || wrong=1
is_saved outlived 'the good code is submitted, and then the old code breaks' || wrong=1
is_saved stale 'the good code runs, and a later compile is stale when it is submitted' || wrong=1
is_saved survivor 'the good code runs, and a later compile that stands by breaks' || wrong=1
exit "$wrong"
