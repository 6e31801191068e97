# shellcheck shell=sh disable=SC2154
# Source it after common.sh, for cases on the small runtime.
export FLEETWARM_JAVA_OPTS='-Xmx512m -XX:-CreateCoredumpOnCrash'

# guest FOLDER JAVAC_ARGUMENT...
guest() { compile "$@" --release 17; }

# statistic FILE KEY
statistic() { sed -n "s/.*\"$2\": \([0-9]*\).*/\1/p" "$1"; }

# served JAVA_ARGUMENT...: posts each line of the file "requests" to "serve", and prints the answers as "replay" would.
served() {
  http=127.0.0.1:$((${FIRST_PORT:-18700} + 196))
  : >serve.log
  "$launcher" serve --listen "$http" "$@" >/dev/null 2>serve.log &
  server=$!
  until grep -q serving serve.log || ! kill -0 $server 2>/dev/null; do sleep 0.1; done
  grep -q serving serve.log || broken "$(cat serve.log)"
  rm -f part.*
  split -l 1 requests part.
  for part in part.*; do
    tr -d '\n' <"$part" | curl -s --noproxy '*' -m 60 --data-binary @- "$http/handle" || printf '(no answer)'
    echo
  done
  kill $server 2>/dev/null
  wait $server
  status=$?
  [ $status = 143 ] || echo "(the server had exited with $status: $(grep -v serving serve.log | grep -v 'request failed' | head -1))"
}
