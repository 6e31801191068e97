#!/bin/sh
# While 32 MiB of answers are unsent, a whole request of 5 KB gets 503 in place of waiting, though the heap has room.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/small/small.sh"
guest classes "$here/Export.java"
: >serve.log
"$launcher" serve --listen "127.0.0.1:$((port + 200))" -cp classes Export >/dev/null 2>serve.log &
server=$!
until grep -q serving serve.log || ! kill -0 $server 2>/dev/null; do sleep 0.1; done
echo '200 xxx' >expected
python3 "$here/clients.py" $((port + 200)) 2 5000 >few 2>&1
python3 "$here/clients.py" $((port + 200)) 4 3000 >small 2>&1
python3 "$here/clients.py" $((port + 200)) 4 5000 >large 2>&1
kill $server
wait $server
for control in few small; do
  cmp -s expected $control || broken "a control failed: $(cat $control serve.log)"
done
mv few got
compare "control: 5 KB beside two downloads"
mv small got
compare "control: 3 KB beside four"
mv large got
compare "5 KB beside four"
finish
