#!/bin/sh
# An instance whose key comes through a pipe, as with bash's --key-file <(command), stays cold and says that the file holds no key.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/service.sh"
service Shop
seed -jar Shop.jar
FLEETWARM_KEY_FILE=/dev/fd/7
instance Shop.mix -jar Shop.jar 7<key
has_code || broken "the control, with a file behind the descriptor, failed: $(cat got.err)"
sed '' key | instance Shop.mix -jar Shop.jar 7<&0
echo 'it has cached code' >expected
if has_code; then cp expected got; else cp got.err got; fi
compare 'with a pipe behind the descriptor'
finish
