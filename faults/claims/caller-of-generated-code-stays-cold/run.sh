#!/bin/sh
# A method that calls a proxy directly is taken to have inlined it, and is compiled seven times and never shared.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Front.java"
seed -cp classes Front 30000000
has_entry Front.handle || {
  echo "expected: an entry of Front.handle; got: none"
  exit 1
}
plain -cp classes Front 20
warm Front.handle -cp classes Front 20
compare "the caller of a proxy"
finish
