#!/bin/sh
# Once an instance has dropped all shared code, as when it is revoked or chosen to seed, its C2 inlines none of those methods.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
named='--name case'
compile classes "$here/Till.java"
seed -cp classes Till 3000000

# shellcheck disable=SC2317
is_revoked() { has_code && "$launcher" revoke --expect 1 case >revoked 2>&1; }

method=Till.price
instance_until is_revoked -Xbatch -XX:+UnlockDiagnosticVMOptions -XX:CompileCommand=PrintInlining,Till::main -cp classes Till 5 3000000
sed -n 's/.*Till::price ([0-9]* bytes) *//p' got | tail -n 1 >last
mv last got
echo 'inline (hot)' >expected
compare "what C2 did with the price"
finish
