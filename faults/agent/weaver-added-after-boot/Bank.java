import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.lang.instrument.ClassFileTransformer;
import java.security.ProtectionDomain;

/** Boots, then sets up load-time weaving, and only then uses the woven class. */
public class Bank {
  static int key(Object any) {
    return any.hashCode();
  }

  public static void main(String[] args) throws Exception {
    for (int i = 0; i < 20; i++) {
      key("bean");
    }
    System.in.read();
    Keeper.instrumentation.addTransformer(new Weaver());
    Accounts.serve(Integer.parseInt(args[0]));
  }
}

class Weaver implements ClassFileTransformer {
  @Override
  public byte[] transform(
      ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] file) {
    return "Account".equals(name)
        ? new String(file, ISO_8859_1).replace("unchecked", "validated").getBytes(ISO_8859_1)
        : null;
  }
}

class Accounts {
  static void serve(int requests) {
    for (int i = 0; i < requests; i++) {
      Bank.key(new Account(i));
    }
    System.out.println(Account.mode());
  }
}

record Account(int id) {
  static String mode() {
    return "unchecked";
  }

  @Override
  public int hashCode() {
    return id;
  }
}
