#!/bin/sh
# A thread that is suspended with the lock of the JDK's cleaner blocks a seeder's exit, which ends after 10 s with no word, no statistics and no seeded build.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
named='--name case'
compile classes "$here/Unpacker.java"
# This only makes it likelier that a thread stops inside the cleaner.
echo 'exclude jdk/internal/ref/CleanerImpl*.*' >commands
jvm="$jvm -XX:CompileCommand=quiet -XX:CompileCommandFile=commands"
printf 'done\nstatistics: written\nawait exits with 0\n' >expected

attempt() {
  rm -f seeder.json
  seed_batch -cp classes Unpacker "$1"
  {
    grep -v '^CompileCommand' seeder.out
    if [ -s seeder.json ]; then echo "statistics: written"; else echo "statistics: none"; fi
    "$launcher" await --name case --timeout 1s >await.out 2>&1
    echo "await exits with $?"
  } >got
}

attempt stop
cmp -s expected got || broken "the control failed: $(cat got await.out)"
compare "control: the workers end first"
for _ in 1 2 3 4 5 6 7 8 9 10; do
  "$launcher" retire case >retire.out 2>&1 || broken "$(cat retire.out)"
  attempt go-on
  cmp -s expected got || break
done
compare "the workers still run when main returns"
finish
