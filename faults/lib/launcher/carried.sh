# shellcheck shell=sh disable=SC2154
# For cases with an AOT cache that the cluster carries. Source it after common.sh.

# fetch_into FOLDER JAVA_ARGUMENT...: --fetch gives up after 3 s of silence, as on a busy machine.
# This repeats it only if it says so. It gives the last status, and leaves the last words in fetch.log.
fetch_into() {
  into=$1
  shift
  for _ in $(seq 10); do
    "$launcher" prepare --aot "$into" --fetch -- $jvm "$@" </dev/null >/dev/null 2>fetch.log || return
    has_given_up fetch.log || return 0
  done
  broken "no fetch had an answer: $(cat fetch.log)"
}

has_given_up() { grep -qE 'the cache (is too slow|does not answer)|whether or not that is revoked' "$@"; }

# await_fact COMMAND...: fails if that has not succeeded within 120 s.
await_fact() {
  deadline=$(($(date +%s) + 120))
  until "$@"; do
    [ "$(date +%s)" -lt $deadline ] || return
    sleep 0.2
  done
}
