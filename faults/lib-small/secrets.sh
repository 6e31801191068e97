# shellcheck shell=sh disable=SC2154
# Source it after common.sh. The made-up secrets are numbers that begin with 739100, and texts that begin with made-up-.
"$launcher" keygen --reader reader.key >/dev/null 2>&1 || broken "no reader's key"

# entry ROUTINE: what a reader sees of it in the build that was seeded last. It may be left unshared.
entry() {
  build=$(sed -n 's/.*"fingerprint": "\(.*\)".*/\1/p' seeder.json)
  grep -q '"published_saved": [1-9]' seeder.json || broken "the seeder saved nothing: $(cat seeder.out)"
  "$launcher" inspect --key-file reader.key --build "$build" "$1" 2>&1
}

# shown ROUTINE PATTERN: compares the lines that match with none.
shown() {
  echo "a reader sees:" | tee expected >got
  entry "$1" >entry.txt
  grep -E "$2" entry.txt | sed 's/^ *//' >>got
}

# control ROUTINE PATTERN TITLE
control() {
  shown "$1" "$2"
  cmp -s expected got || broken "the control shows $(cat got)"
  compare "control: $3"
}
