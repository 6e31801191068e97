#!/bin/sh
# At its exit a seeder has the service's class loader load classes that plain java never asks for, on the agent's thread and after the service has stopped.
. "$(dirname "$0")/../../lib/common.sh"
export FLEETWARM_OPTIONS='--plugin-path .'
compile host "$here/Host.java"
compile plugin "$here/Plugin.java"

seeder() {
  "$launcher" java --seed --name case -- $jvm -cp host Host "$1" </dev/null >got 2>got.err
  echo "exit $?" >>got
}

plain -cp host Host 3000
seeder 3000
cmp -s expected got || broken "the control, with 3,000 calls, differs: $(cat got got.err)"
plain -cp host Host 5100
seeder 5100
compare "a seeder, after 5,100 calls"
finish
