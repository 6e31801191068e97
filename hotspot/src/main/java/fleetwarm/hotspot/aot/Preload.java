package fleetwarm.hotspot.aot;

import java.io.BufferedReader;
import java.io.FileReader;
import java.io.IOException;
import java.lang.invoke.LambdaConversionException;
import java.lang.invoke.LambdaMetafactory;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.nio.charset.StandardCharsets;

/**
 * The main class of the JVM that makes an AOT cache. It loads the listed classes and makes those of
 * their lambdas, and initializes none of the service's. The JVM then archives them as it exits.
 * This class is alone in its module, so it can use no other of ours.
 */
public final class Preload {
  static final String NO_ARCHIVE = "the JDK has no archive of classes for these options";

  private static final int WORDS_OF_A_LAMBDA = 10;
  private static final ClassLoader LOADER = ClassLoader.getSystemClassLoader();

  private Preload() {}

  /** Takes the file with the list. */
  public static void main(String[] arguments) throws IOException, ReflectiveOperationException {
    if (!System.getProperty("java.vm.info").contains("sharing")) {
      System.out.println(NO_ARCHIVE);
      return;
    }
    // A line that it cannot read keeps the JVM from adding methods to the JDK's holders of lambda
    // forms, on whose shape a seeder's code has claims.
    Class.forName("jdk.internal.misc.CDS")
        .getMethod("logSpeciesType", String.class, String.class)
        .invoke(null, "none", "none");
    Constructor<Lookup> lookups = Lookup.class.getDeclaredConstructor(Class.class);
    lookups.setAccessible(true);
    try (BufferedReader list =
        new BufferedReader(new FileReader(arguments[0], StandardCharsets.UTF_8))) {
      for (String line = list.readLine(); line != null; line = list.readLine()) {
        String[] words = line.split(" ", -1);
        try {
          if (words.length == 1) {
            var unused = load(line);
          } else if (words[0].equals("@lambda-proxy") && words.length == WORDS_OF_A_LAMBDA) {
            makeLambda(lookups.newInstance(load(words[1])), words);
          }
        } catch (ReflectiveOperationException
            | LambdaConversionException
            | RuntimeException
            | LinkageError e) {
          // The list is a hint. A start finds this out for itself.
        }
      }
    }
  }

  private static Class<?> load(String name) throws ClassNotFoundException {
    return Class.forName(name.replace('/', '.'), false, LOADER);
  }

  /** After the caller come the name, the call site's type and the bootstrap method's arguments. */
  private static void makeLambda(Lookup caller, String[] words)
      throws ReflectiveOperationException, LambdaConversionException {
    MethodType site = type(words[3]);
    if (site.returnType().getFields().length > 0) {
      return; // A lambda's class may initialize its interface.
    }
    Class<?> holder = load(words[6]);
    MethodHandle body =
        switch (words[5]) {
          case "REF_invokeStatic" -> caller.findStatic(holder, words[7], type(words[8]));
          case "REF_newInvokeSpecial" -> caller.findConstructor(holder, type(words[8]));
          case "REF_invokeSpecial" ->
              caller.findSpecial(holder, words[7], type(words[8]), caller.lookupClass());
          default -> caller.findVirtual(holder, words[7], type(words[8]));
        };
    var unused =
        LambdaMetafactory.metafactory(caller, words[2], site, type(words[4]), body, type(words[9]));
  }

  private static MethodType type(String descriptor) {
    return MethodType.fromMethodDescriptorString(descriptor, LOADER);
  }
}
