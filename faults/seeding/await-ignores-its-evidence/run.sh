#!/bin/sh
# On the stock JVM, await passes before its seeder's traffic is vouched for, or fails after, or leaves hot code unsaved.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
. "$here/../../lib/claims/claims.sh"
web=127.0.0.1:$((port + 200))
send="curl -fsS --noproxy '*' --retry 300 --retry-delay 1 --retry-connrefused"

# serve NAME OPTION...: a seeder with a build of its own.
serve() {
  echo "class Of_$1 {}" >Mark.java
  compile "$1" "$here/Shop.java" Mark.java
  start_seeder "$@" -- $jvm -cp "$1" Shop "${web#*:}"
}

# passes NAME PATTERN: and the code must be there, though the seeder gets no time to exit.
passes() {
  gate "$1" 0 "is seeded.*$2" --name "$1" --timeout 5m
  kill -KILL $seeder
  wait $seeder
  named="--name $1"
  warm Shop.price -cp "$1" Shop
  echo "Shop.price had cached code" >expected
  code_of Shop.price >got
  compare "an instance of $1"
} 2>/dev/null

serve command --while "$send 'http://$web/order?[1-100]' >/dev/null"
passes command --while

serve counted --requests 100 --counter "http://$web/metrics#requests_total{uri=\"/order\"}"
sh -c "$send 'http://$web/order?[1-99]' 'http://$web/health?[1-100]'" >answers 2>&1 || broken "$(tail -1 answers)"
gate "one request is missing" 1 'waits for 100 requests' --name counted --timeout 3s
sh -c "$send http://$web/order" >answers
passes counted '100 requests'

serve told
sh -c "$send 'http://$web/order?[1-100]'" >answers 2>&1 || broken "$(tail -1 answers)"
until_said told 'no source of evidence'
"$launcher" vouch --name told >vouch.out 2>&1 || broken "$(cat vouch.out)"
passes told operator

serve failing --while "$send 'http://$web/order?[1-100]' >/dev/null; kill -KILL \$PPID"
wait $seeder
gate "the seeder dies before its command ends with 0" 1 'waits for|no seeder' --name failing --timeout 2s

serve refused --while "$send 'http://$web/order?[1-100]' >/dev/null; exit 3"
gate "the command fails" 1 'ended with the status 3' --name refused --timeout 1h
kill $seeder
wait $seeder

serve stopped --while "trap ': >ended; exit' TERM; : >begun; $(until_file never)"
until_said stopped 'waits for'
sh -c "$(until_file begun)"
kill $seeder
wait $seeder
started=''
sh -c "$(until_file ended)"
gate "the seeder is stopped, and stops its command" 1 'has ended without' --name stopped --timeout 0s
finish
