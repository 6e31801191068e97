#!/bin/sh
# An instance gets the code of a release with another name, or stays cold without saying that the names differ.
# shellcheck disable=SC2317
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
. "$here/../../lib/service.sh"
service Shop
plain -jar Shop.jar
image=hub.example:5000/team/pay
named="--name $image:1.0@sha256:0123456789ab"
seed -jar Shop.jar
warm Shop.mix -jar Shop.jar
compare "the seeder's name"

is_decided() { has_code || grep -q 'starting cold' got.err; }

# is_cold TITLE HERE
is_cold() {
  instance_until is_decided -jar Shop.jar
  [ "$(statistic entries_received instance.json)" = 0 ] || echo 'it has received entries' >>got
  grep -qF "differs: --name is $2 here and $image:1.0@sha256:0123456789ab there" got.err || cat got.err >>got
  compare "$1"
}
named="--name $image:1.1"
is_cold "another name" "$image:1.1"
named=''
is_cold "no name" absent

seed -jar Shop.jar
warm Shop.mix -jar Shop.jar
compare "no name, after a seeder with none"
finish
