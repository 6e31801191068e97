#!/bin/sh
# On the small runtime, await passes before its seeder's traffic is vouched for, or fails after.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
. "$here/../../lib/small/small.sh"
web=127.0.0.1:$((port + 200))
send="curl -fsS --noproxy '*' --retry 300 --retry-delay 1 --retry-connrefused -d 7"
cat >Till.java <<'END'
public class Till {
  static long price(long item) { return (item * 31 + 7) % 97; }

  public static String handle(String request) {
    long total = 0;
    for (int i = 0; i < 2_000; i++) total += price(i);
    return "" + total;
  }
}
END

# serve NAME OPTION...: a seeder with a build of its own, in place of the last.
serve() {
  [ -z "$started" ] || { kill -KILL $seeder && wait $seeder; } 2>/dev/null
  echo "class Of_$1 {}" >Mark.java
  guest "$1" Till.java Mark.java
  "$launcher" serve --seed --name "$@" -cp "$1" --listen $web Till >"$1.log" 2>&1 &
  seeder=$! started=$!
}

serve command --while "$send 'http://$web/handle?[1-100]' >/dev/null"
gate "a command" 0 'is seeded.*--while' --name command --timeout 5m

serve counted --requests 100
sh -c "$send 'http://$web/handle?[1-99]'" >answers 2>&1 || broken "$(tail -1 answers)"
until_said counted '[1-9][0-9]* entries'
gate "one request is missing" 1 'waits for 100 requests' --name counted --timeout 3s
sh -c "$send http://$web/handle" >answers
gate "a count" 0 'is seeded.*100 requests' --name counted --timeout 5m

serve told
sh -c "$send 'http://$web/handle?[1-100]'" >answers 2>&1 || broken "$(tail -1 answers)"
gate "no source" 1 'no source of evidence' --name told --timeout 1h
"$launcher" vouch --name told >vouch.out 2>&1 || broken "$(cat vouch.out)"
gate "the operator" 0 'is seeded.*operator' --name told --timeout 5m

serve refused --while "$send 'http://$web/handle?[1-100]' >/dev/null; exit 3"
gate "the command fails" 1 'ended with the status 3' --name refused --timeout 1h

seq 100 | "$launcher" replay --seed --name batch -cp told Till >answers 2>&1 || broken "$(tail -1 answers)"
gate "a batch job" 0 'is seeded.*exit' --name batch --timeout 0s
"$launcher" replay --seed --name batch -cp told Till </dev/null
gate "one with no request" 1 'answered no request' --name batch --timeout 0s
finish
