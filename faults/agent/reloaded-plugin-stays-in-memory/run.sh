#!/bin/sh
# A class that an entry names stays loaded, with its loader and all that their statics hold.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Host.java"
compile plugin "$here/Plugin.java"
export FLEETWARM_OPTIONS='--code plugin'
seed -Xmx1g -cp classes Host 20000
plain -cp classes Host 20
instance Plugin.applyAsInt -cp classes Host 20
compare "a plugin is reloaded"
finish
