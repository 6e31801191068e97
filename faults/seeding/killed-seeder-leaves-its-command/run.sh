#!/bin/sh
# A seeder that gets SIGKILL leaves the command of --while running.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
compile classes "$here/../../lib/clients/Stepped.java"
echo 'the command has ended' >expected
for signal in TERM KILL; do
  start_seeder case --while "trap ': >$signal.ended; exit' TERM; : >$signal; $(until_file never)" -- $jvm -cp classes Stepped serve
  sh -c "$(until_file $signal)"
  kill -$signal $seeder
  if timeout 10 sh -c "$(until_file $signal.ended)"; then cp expected got; else echo 'it runs on' >got; fi
  compare "after SIG$signal"
done
finish
