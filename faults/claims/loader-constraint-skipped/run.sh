#!/bin/sh
# The JVM checks loader constraints when a call is first resolved. Cached code never resolves it.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Host.java" "$here/Api.java" "$here/Order.java"
compile plugin -cp classes -implicit:none "$here/Plugin.java"
compile plugin "$here/own/Order.java"
export FLEETWARM_OPTIONS='--code plugin'
seed -cp classes Host seeder
plain -cp classes Host
instance Plugin.relay -cp classes Host
{
  sed '$d' got | grep -e '^[^#]' -e '^#  SIG' -e '^# J ' | head -3
  tail -1 got
} >short && mv short got
compare "a plugin's own copy of a class of the host, which the seeder never loaded"
finish
