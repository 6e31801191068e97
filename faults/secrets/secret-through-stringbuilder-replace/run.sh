#!/bin/sh
# A secret that an initializer puts into a StringBuilder with replace or setCharAt passes for a constant of the build, and is published.
# shellcheck disable=SC2013
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/secrets.sh"
compile classes "$here/Vault.java"
compile tools "$here/Guess.java"
export PIN=7391001
seed -cp classes Vault
control 'Vault$Appended.mask' 739100 "a number, through append"
shown 'Vault$Replaced.mask' 739100
compare "a number, through replace"

# text CLASS FIELD BEGINNING TITLE
text() {
  shown "Vault\$$1.allows" "$2 has the text"
  for digest in $(sed -n 's/.* has the text //p' got); do "$bin/java" -Xmx128m -cp tools Guess "$3" "$digest" >>got; done
  compare "$4"
}
text Header EXPECTED 'Bearer ' "a text, through replace"
text Patched CARD 'pin=' "a text, through setCharAt"
published 'Vault$Replaced.mask' 'Vault$Header.allows' 'Vault$Patched.allows'
finish
