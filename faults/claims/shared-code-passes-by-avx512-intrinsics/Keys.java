import java.security.KeyPairGenerator;
import java.util.Arrays;
import javax.crypto.KEM;

/** Agrees on keys with ML-KEM, and counts how often both sides have the same. */
public class Keys {
  static boolean agree(KEM.Encapsulator client, KEM.Decapsulator server) throws Exception {
    var sent = client.encapsulate();
    return Arrays.equals(
        sent.key().getEncoded(), server.decapsulate(sent.encapsulation()).getEncoded());
  }

  public static void main(String[] a) throws Exception {
    var pair = KeyPairGenerator.getInstance("ML-KEM").generateKeyPair();
    var client = KEM.getInstance("ML-KEM").newEncapsulator(pair.getPublic());
    var server = KEM.getInstance("ML-KEM").newDecapsulator(pair.getPrivate());
    int agreed = 0;
    for (int i = 0; i < 3; i++) agreed += agree(client, server) ? 1 : 0;
    System.in.read();
    for (int i = 0; i < 8_000; i++) agreed += agree(client, server) ? 1 : 0;
    System.out.println(agreed);
  }
}
