#!/bin/sh
# The literals of a plugin's shared code outlive the plugin, so a WeakHashMap keeps for good what plain java frees.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
export FLEETWARM_OPTIONS='--plugin-path .'
compile classes "$here/Host.java"
compile plugin "$here/Topics.java"
seed_public -XX:CompileCommand=quiet -XX:CompileCommand=dontinline,Topics::apply -XX:CompileCommand=dontinline,Host::mark \
  -cp classes Host 30000 5000000

# shellcheck disable=SC2317
# An instance frees its names some seconds after its last install.
has_rested() { has_code && sleep 10; }

# A method gets cached code after its second call.
method=Host.mark
plain -cp classes Host 20 1
instance_until has_rested -cp classes Host 20 1
control "where the plugin has no cached code"
[ "$(grep -c 'entry point' installs.log)" -ge 500 ] || broken "too little of its other work had cached code"

method=Topics.apply
plain -cp classes Host 20 20
instance_until has_rested -cp classes Host 20 20
compare "the plugin had cached code, and is undeployed"
finish
