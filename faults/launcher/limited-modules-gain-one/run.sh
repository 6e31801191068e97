#!/bin/sh
# A service with --limit-modules has java.instrument, which it had left out.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/launcher/hello.sh"
. "$here/../../lib/launcher/modules.sh"
both --limit-modules java.base,java.instrument -cp mods shop.Main
end_of_control
[ -s stats.json ] || broken "the control had no agent: $(cat got.err)"
both --limit-modules java.base -cp mods shop.Main
both --limit-modules=java.logging -p mods -m shop/shop.Main
finish
