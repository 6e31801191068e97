#!/bin/sh
# "check" passes a plugin that lacks a method which its interface has gained, and the first call of it fails.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
mkdir old new
echo 'public interface Fee { int of(int amount); }' >old/Fee.java
echo 'public interface Fee { int of(int amount); int refund(int amount); }' >new/Fee.java
echo 'public class Flat implements Fee { public int of(int amount) { return 1; } }' >old/Flat.java
echo 'public class Flat implements Fee { public int of(int a) { return 1; } public int refund(int a) { return 2; } }' >new/Flat.java
cat >new/Shop.java <<'END'
public class Shop {
  public static String handle(String name) throws Exception {
    return "refund " + ((Fee) Class.forName(name).getDeclaredConstructor().newInstance()).refund(100);
  }
}
END
guest earlier old/*.java
guest build new/*.java
mkdir stale fresh && mv earlier/Flat.class stale/ && mv build/Flat.class fresh/

# outcome PLUGINS STATUS
outcome() {
  echo "check exits with $2" >expected
  "$launcher" check -cp build --plugin-path "$1" >check.out 2>&1
  echo "check exits with $?" >got
  compare "a $1 plugin, whose request gives: $(echo Flat | "$launcher" replay --interpret-only -cp build --plugin-path "$1" Shop)"
}
outcome fresh 0
[ $wrong = 0 ] || broken "the control fails: $(cat check.out)"
outcome stale 1
finish
