#!/bin/sh
# Shared code trusts an interface that only descriptors name, which has no claim: a wrong instanceof in a plugin's next version.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
export FLEETWARM_OPTIONS='--plugin-path .'

# version FOLDER DECLARATIONS: with so many kinds of door the code tests for none, which would claim Gate too.
version() {
  {
    echo "$2"
    for n in $(seq 24); do echo "class Door$n extends Door {}"; done
    echo 'class Doors { static Gate[][] rows() { return new Gate[][] {'
    for n in $(seq 24); do echo "new Door${n}[] {new Door$n()},"; done
    echo '}; } }'
  } >Doors.java
  compile "$1" "$here/Gates.java" Doors.java
}

has_all_code() {
  for method in Gates.isTask Gates.areTasks Gates.firstIsTask Gates.eitherIsTask; do has_code || return; done
}

compile host "$here/Host.java"
version task 'interface Gate extends Runnable {} class Door implements Gate { public void run() {} }'
version interface 'interface Gate {} class Door implements Gate {}'
version class 'abstract class Gate {} class Door extends Gate {}'
seed_public -cp host Host task 200000

plain -cp host Host task 20
instance_until has_all_code -cp host Host task 20
control "with the seeder's plugin"
for kind in interface class; do
  plain -cp host Host $kind 20
  instance_until has_all_code -cp host Host $kind 20
  compare "Gate as a plain $kind"
done
finish
