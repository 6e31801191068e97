#!/bin/sh
# With --aot, the classes below the current folder run although -Duser.dir has java take another release's.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/aot.sh"
mkdir next
cp -p main.jar next
cp -p fees1.jar fees.jar
cp -p fees2.jar next/fees.jar
prepare -cp main.jar:fees.jar Main
start 'control: user.dir is the current folder' -Duser.dir="$work" -cp main.jar:fees.jar Main
end_of_control
used_cache
start 'user.dir is the next release' -Duser.dir="$work/next" -cp main.jar:fees.jar Main
finish
