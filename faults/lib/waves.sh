# shellcheck shell=sh disable=SC2154
# Writes and compiles the class Waves. Source it after common.sh.
# For each line "WAVE CALLS" of its input, it calls that wave's methods, and for "gc" it collects its garbage.
# Wave 0 has 3 methods, and waves 1 to 8 have 100 each. Each method has $loops loops.
{
  echo 'public class Waves {'
  for wave in 0 1 2 3 4 5 6 7 8; do
    calls='' body=''
    for shift in $(seq "${loops:-1}"); do
      body="$body for (int k = x & 3; k > 0; k--) x = (x * 31 + $wave) ^ (x >>> 3) ^ (x << $shift) / (k + 2);"
    done
    for i in $(seq $((wave == 0 ? 3 : 100))); do
      echo "static int w${wave}m$i(int x) { $body return (x + $i) % (x >>> 8 | 1); }"
      calls="$calls x += w${wave}m$i(x);"
    done
    echo "static int wave$wave(int x) { $calls return x; }"
  done
  cat <<'END'
  public static void main(String[] a) throws Exception {
    var input = new java.io.BufferedReader(new java.io.InputStreamReader(System.in));
    for (String line; (line = input.readLine()) != null; ) {
      if (line.equals("gc")) {
        System.gc();
        continue;
      }
      int x = 1;
      for (int calls = Integer.parseInt(line.substring(2)); calls > 0; calls--) {
        x = calls + switch (line.charAt(0)) {
END
  for wave in 1 2 3 4 5 6 7 8; do echo "case '$wave' -> wave$wave(x);"; done
  echo 'default -> wave0(x); }; } System.out.println(x); } } }'
} >Waves.java
compile classes Waves.java
jvm="$jvm -XX:CompileCommand=quiet -XX:CompileCommand=exclude,Waves::wave* -XX:CompileCommand=exclude,Waves::main -cp classes"

# seed_waves WAVE...
seed_waves() {
  for wave; do echo "$wave 30000"; done | "$launcher" java --seed --batch -- $jvm Waves >seeder.out 2>&1 ||
    broken "the seeder failed: $(cat seeder.out)"
}

# await WHAT COMMAND...: waits until the command succeeds, while $pid runs.
await() {
  what=$1 deadline=$(($(date +%s) + 120))
  shift
  until "$@"; do
    { kill -0 "$pid" && [ "$(date +%s)" -lt "$deadline" ]; } || broken "it waited in vain for $what: $(cat ./*.err)"
    sleep 0.2
  done
}

# status_says WORDS: whether one instance is counted so.
status_says() { "$launcher" status >told 2>&1 && grep -Eq "^ +1 +$1" told; }
