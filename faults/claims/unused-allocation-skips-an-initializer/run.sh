#!/bin/sh
# Shared code drops an Unsafe.allocateInstance whose object is not kept, so an abstract class passes and a class's initializer never runs.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Plugins.java"
plain -cp classes Plugins 20 others
instance - -cp classes Plugins 20 others
control "with an empty cache"
seed -cp classes Plugins 3000000

warm Plugins.canMake -cp classes Plugins 20 others
compare "the 21st and 22nd calls, for classes that are new"
finish
