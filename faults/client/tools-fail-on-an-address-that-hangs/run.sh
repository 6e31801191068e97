#!/bin/sh
# The tools fail if the first of a name's two addresses accepts them and then hangs.
. "$(dirname "$0")/../../lib/clients/private.sh"
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
named='--name case'
compile classes "$here/../../lib/clients/Hot.java"
seed_batch -cp classes Hot 1
build=$(sed -n 's/.*"fingerprint": "\(.*\)".*/\1/p' seeder.json)
printf '127.0.0.1 localhost\n127.0.0.1 good.test\n127.0.0.2 good.test bad.test\n127.0.0.1 bad.test\n' >hosts
mount --bind hosts /etc/hosts || broken "cannot mount"
python3 -uc "
import signal, socket
server = socket.create_server(('127.0.0.2', $port))
print('listening')
signal.pause()" >mute.out 2>&1 &
mute=$!
until [ -s mute.out ]; do sleep 0.1; done
grep -qx listening mute.out || broken "$(cat mute.out)"

# tools HOST WORDS...
tools() {
  host=$1
  shift
  : >expected
  : >got
  for words; do
    echo "$words: 0" >>expected
    # shellcheck disable=SC2086
    "$launcher" $words --cache "$host:$port" >>out 2>&1
    echo "$words: $?" >>got
  done
}
tools good.test status "inspect --build $build Hot.work"
cmp -s expected got || broken "the control failed: $(cat out)"
compare "control: the live address first"
tools bad.test status "inspect --build $build Hot.work" 'await --name case --timeout 0s' 'retire case'
compare "the address that hangs first"
kill $mute
finish
