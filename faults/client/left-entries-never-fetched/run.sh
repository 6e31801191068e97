#!/bin/sh
# Saved entries that the client left out for its budget are not fetched when their routine is wanted.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/clients/embed.sh"
compile classes -cp "$api" "$here/Engine.java"
engine() {
  heap=$1
  shift
  "$bin/java" $jvm "-Xmx$heap" -cp "$api:classes" Engine "$@"
}
{ engine 512m seed 100000 1 && engine 512m seed 100 1000; } || broken "seeding failed"

control() {
  echo "control, $1: $2"
  case $2 in '5 of 5'*) ;; *) broken "the control failed" ;; esac
}
trial() {
  echo "$1: expected 5 of 5 installed; got $2"
  case $2 in '5 of 5'*) ;; *' of 5'*) wrong=1 ;; *) broken "the engine failed" ;; esac
}
control "20 MB of code, -Xmx64m, wanted after the pack" "$(engine 64m late 100000 1)"
control "200,000 claims, -Xmx512m, wanted after the pack" "$(engine 512m late 100 1000)"
trial "200,000 claims, -Xmx64m, wanted after the pack" "$(engine 64m late 100 1000)"
trial "20 MB of code, -Xmx64m, wanted before the pack" "$(engine 64m early 100000 1)"
exit "$wrong"
