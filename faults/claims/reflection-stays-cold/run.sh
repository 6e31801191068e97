#!/bin/sh
# The forms that the JDK makes for a busy reflected method, constructor or field get no shared code.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
compile classes "$here/Mapper.java"
seed -cp classes Mapper 5000000
# shellcheck disable=SC2016
for member in 'Item.<init>' Priced.price Item.price Item.cents Item.spare; do
  "$launcher" inspect --build "$(sed -n 's/.*"fingerprint": "\(.*\)".*/\1/p' seeder.json)" "Mapper\$$member(" >entry.txt 2>&1
  grep -q ' @declared' entry.txt || {
    echo "expected: an entry for the form of $member; got: $(head -n 3 entry.txt)"
    exit 1
  }
done

# shellcheck disable=SC2317
forms_have_code() { [ "$(grep -c 'LambdaForm.*entry point' installs.log)" -ge 5 ]; }

method='each form'
plain -cp classes Mapper 150
instance_until forms_have_code -cp classes Mapper 150
compare "good and bad calls through five shared forms"
finish
