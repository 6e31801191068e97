#!/bin/sh
# A seeder that gets nothing but a health check a second matures if those use TLS, and await --percent exits with 0.
. "$(dirname "$0")/../../lib/common.sh"
"$bin/keytool" -genkeypair -keyalg RSA -keysize 2048 -alias shop -dname CN=localhost -keystore keys.p12 \
  -storepass password >keytool.log 2>&1 || broken "$(cat keytool.log)"
started=''
trap 'kill $started $node 2>/dev/null; wait; [ -n "${KEEP-}" ] || rm -rf "$work"' EXIT

# serve SCHEME PORT: a seeder with a build of its own, and its health checks.
serve() {
  echo "class Of_$1 {}" >Mark.java
  compile "$1" "$here/Shop.java" Mark.java
  : >"$1.log"
  "$launcher" java --seed --name "$1" -- $jvm -cp "$1" Shop "$1" "$2" </dev/null >"$1.log" 2>&1 &
  started="$started $!"
  until grep -qw ready "$1.log"; do
    kill -0 $! 2>/dev/null || broken "$(cat "$1.log")"
    sleep 0.1
  done
  while curl -fsSk --noproxy '*' "$1://127.0.0.1:$2/health" 2>"$1.checks"; do sleep 1; done &
  started="$! $started"
}
serve http $((port + 200))
serve https $((port + 201))

# A part of the usual share, to be quick. It goes on to 85% and more.
echo 'await exits with 1' >expected
"$launcher" await --name https --percent 25 --timeout 200s >https.await 2>&1
status=$?
"$launcher" await --name http --percent 5 --timeout 1s >http.await 2>&1
echo "await exits with $?" >got
if [ -s http.checks ] || [ -s https.checks ]; then broken "$(cat http.checks https.checks)"; fi
cmp -s expected got || broken "the control failed: $(cat http.await)"
compare "control: checks without TLS: $(cat http.await)"
echo "await exits with $status" >got
compare "checks with TLS: $(cat https.await)"
finish
