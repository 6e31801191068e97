#!/bin/sh
# Shared code holds the intrinsic for Poly1305, and so skips what an instance's agent weaves into the arithmetic behind it.
. "$(dirname "$0")/../../lib/common.sh"
. "$here/../../lib/claims/claims.sh"
cat >Seal.java <<'END'
import java.nio.ByteBuffer;
import javax.crypto.*;
import javax.crypto.spec.*;
public class Seal {
  static byte seal(Cipher cipher, byte[] text, int number) throws Exception {
    byte[] nonce = ByteBuffer.allocate(12).putInt(number).array();
    cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(new byte[32], "ChaCha20"), new IvParameterSpec(nonce));
    return cipher.doFinal(text)[text.length];
  }

  public static void main(String[] a) throws Exception {
    Cipher cipher = Cipher.getInstance("ChaCha20-Poly1305");
    long sum = 0;
    for (int i = Integer.parseInt(a[0]); i > 0; i--) sum += seal(cipher, new byte[64], i);
    System.in.read();
    System.out.println(sum + seal(cipher, new byte[64], 0));
  }
}
END
compile classes Seal.java
jvm="$jvm -cp classes"
seed Seal 30000
plain Seal 20
warm Seal.seal Seal 20
compare "the caller keeps its shared code"

# Only some processors have that intrinsic. On the others, entries claim the arithmetic that they hold.
"$launcher" inspect --build "$(sed -n 's/.*"fingerprint": "\(.*\)".*/\1/p' seeder.json)" 'Poly1305.engineUpdate(' >entries.txt 2>&1
echo '0 entries hold the intrinsic' >expected
if "$bin/java" -XX:+UnlockDiagnosticVMOptions -XX:+PrintFlagsFinal -version 2>&1 | grep -q 'UsePoly1305Intrinsics *= true'; then
  echo "$(grep -c 'processMultipleBlocks(\[BII\[J\[J)V has the bytecode' entries.txt) entries hold the intrinsic" >got
  compare "nothing can claim what that intrinsic skips"
fi
finish
