#!/bin/sh
# await fails for a seeder whose requests come in some way, though its --while command has sent them.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/seeding.sh"
web=$((port + 199))

# build NAME FOLDER
build() {
  web=$((web + 1))
  echo "class Of_$1 {}" >Mark.java
  compile "$1" "$here/$2"/*.java Mark.java
}

for way in virtual nio2 udp; do
  build $way ways
  under_load $way "python3 '$here/ways/load.py' $way $web" -cp $way Server $way $web
done
build threads threads
under_load threads "python3 '$here/threads/load.py' $web" -cp threads Server thread $web
build light light
under_load light "python3 '$here/../await-fails-for-long-requests-on-new-threads/load.py' $web" -cp light Server thread $web
build scheduled scheduled
under_load scheduled "python3 '$here/scheduled/load.py' $web" -cp scheduled Api $web scheduled
build uneven uneven
under_load uneven "python3 '$here/uneven/load.py' $web" -cp uneven Server virtual $web
finish
