import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.function.IntBinaryOperator;

/** Calls the class Leaf from the folder args[0], which a loader of its own reads. */
public class Host {
  public static void main(String[] args) throws Exception {
    URL[] folder = {new File(args[0]).toURI().toURL()};
    Class<?> type = new URLClassLoader("plugins", folder, null).loadClass("Leaf");
    IntBinaryOperator leaf = (IntBinaryOperator) type.getConstructor().newInstance();
    int sum = 0;
    for (int i = Integer.parseInt(args[1]); i > 0; i--) {
      sum += leaf.applyAsInt(i, 0);
    }
    System.in.read();
    System.out.println(sum + leaf.applyAsInt(1, 0));
  }
}
