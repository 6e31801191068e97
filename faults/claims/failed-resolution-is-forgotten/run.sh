#!/bin/sh
# A reference that once failed to resolve fails for good under plain java, but works in shared code.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
export FLEETWARM_OPTIONS='--plugin-path .'
compile classes "$here/Late.java" "$here/Prices.java"
mkdir plugin
mv classes/Prices.class classes/Discount.class plugin/
seed_public -cp classes Late plugin 200000 never

plain -cp classes Late plugin 20 never
warm Prices.apply -cp classes Late plugin 20 never
control "with no failed load"

plain -cp classes Late plugin 20 once
warm Prices.apply -cp classes Late plugin 20 once
compare "the first load of Discount hangs, and then fails"
finish
