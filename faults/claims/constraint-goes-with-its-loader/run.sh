#!/bin/sh
# Shared code trusts a class that a plugin's loader is bound to only until another loader is unloaded: a wrong instanceof.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Host.java" "$here/Order.java"
compile rule -cp classes "$here/Bound.java"
compile plugin -cp classes "$here/Plugin.java"
compile extension -cp classes:plugin "$here/Extension.java"
compile plugin "$here/own/Order.java"
export FLEETWARM_OPTIONS='--code rule --code plugin --code extension'

seed -cp classes Host 200000 host
plain -cp classes Host 20 host
warm Plugin.isRush -cp classes Host 20 host
control "with the host's orders"

plain -cp classes Host 20 own
grep -q "plugin's order is a rush: false" expected || broken "plain java failed: $(cat expected expected.err)"
# Bound's loader is never asked for the orders, but its constraint lasts.
warm_and_judged Bound.isRush Plugin.isRush 'has not given it yet' -cp classes Host 20 own
compare "the plugin loads its own orders once its extension is gone: $(code_of Plugin.isRush)"
finish
