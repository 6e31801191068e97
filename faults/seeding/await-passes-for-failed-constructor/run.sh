#!/bin/sh
# A seeder that dies with status 1 in the constructor of an instance main reports 100%, and await exits with 0.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Shop.java"

# try NAME JAVA_OPTION
try() {
  "$launcher" java --seed --batch --name "$1" -- $jvm "$2" -cp classes Shop </dev/null >seeder.out 2>&1
  echo "the seeder exits with $?" >got
  grep -q NoSuchFileException seeder.out || broken "$(cat seeder.out)"
  "$launcher" await --name "$1" --timeout 3s >await.out 2>&1
  echo "await exits with $?" >>got
}
printf 'the seeder exits with 1\nawait exits with 1\n' >expected
try in-main -Dearly=false
cmp -s expected got || broken "the control failed: $(cat got await.out)"
compare "control: main finds that its settings are missing"
try in-constructor -Dearly=true
compare "a field's initializer finds that: $(tail -1 await.out)"
finish
