#!/bin/sh
# await passes for a batch program however it ends, and not only once it has done its work and exits with 0.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Job.java"

# try WAY CLASS STATUS
try() {
  "$launcher" java --seed --batch --name "$1" -- $jvm -cp classes "$2" "$1" </dev/null >seeder.out 2>&1
  "$launcher" await --name "$1" --timeout 0s >await.out 2>&1
  echo "await exits with $?" >got
  grep -qE 'is seeded|has ended|has failed' await.out || broken "$(cat await.out seeder.out)"
  echo "await exits with $3" >expected
  compare "a program that $1"
}

try returns Job 0
try exits-with-0 Job 0
try exits-with-3 Job 1
try throws Job 1
try prints-help Job 1
try cannot-initialize "Job\$Unfit" 1
finish
