#!/bin/sh
# CGLIB numbers a proxy's members in each process anew, so no instance can use the code of a bean's callers.
. "$(dirname "$0")/../../lib/common.sh"
compile classes "$here/Beans.java"
for number in 0 1; do
  echo "class Orders\$\$SpringCGLIB\$\$0 extends Orders {
    static Object CGLIB\$emptyArgs, CGLIB\$place\$$number\$Method;
    int place(int amount) { return super.place(amount) - 2; } }" >Proxy.java
  compile "proxy$number" -cp classes Proxy.java
done

export PROXY=proxy0
seed -cp classes Beans 20000000
for PROXY in proxy0 proxy1; do
  plain -cp classes Beans 20
  echo "Beans.checkOut had cached code" >>expected
  instance Beans.checkOut -cp classes Beans 20 >code
  cat code >>got
  compare "the seeder had proxy0, and the instance has $PROXY"
done
finish
