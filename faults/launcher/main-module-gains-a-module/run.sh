#!/bin/sh
# A service that is started with -m has the module java.instrument, which it lacks under plain java.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
. "$here/../../lib/launcher/modules.sh"
both --add-modules java.instrument -p mods -m shop/shop.Main
end_of_control
both -p mods -m shop/shop.Main
finish
