#!/bin/sh
# A seeder of the small runtime that gets SIGKILL leaves the command of --while running.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
. "$here/../../lib/small/small.sh"
echo 'public class Echo { public static String handle(String request) { return request; } }' >Echo.java
guest classes Echo.java
echo 'the command has ended' >expected
for signal in TERM KILL; do
  "$launcher" serve --seed --name case --while "trap ': >$signal.ended; exit' TERM; : >$signal; $(until_file never)" \
    -cp classes --listen 127.0.0.1:$((port + 200)) Echo >case.log 2>&1 &
  seeder=$! started=$!
  sh -c "$(until_file $signal)"
  curl -fsS --noproxy '*' --retry 60 --retry-delay 1 --retry-connrefused -d 7 "http://127.0.0.1:$((port + 200))/handle" >/dev/null 2>&1 ||
    broken "$(cat case.log)"
  kill -$signal $seeder
  wait $seeder
  if timeout 10 sh -c "$(until_file $signal.ended)"; then cp expected got; else echo 'it runs on' >got; fi
  compare "after SIG$signal"
done
finish
