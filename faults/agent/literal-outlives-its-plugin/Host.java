import java.io.StringReader;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.xml.sax.InputSource;

/** Keeps a buffer for each of a plugin's topics, for as long as the topic's name lives. */
public class Host {
  static final Map<String, byte[]> BUFFERS = new WeakHashMap<>();

  /** Enough other work for an instance to have many names, which it frees when it rests. */
  static int work(int i) throws Exception {
    String items =
        IntStream.range(0, 9)
            .mapToObj(n -> String.format("<item day='%s'>%d</item>", LocalDate.ofEpochDay(i), n))
            .collect(Collectors.joining());
    return DocumentBuilderFactory.newInstance()
        .newDocumentBuilder()
        .parse(new InputSource(new StringReader("<order>" + items + "</order>")))
        .getDocumentElement()
        .getTextContent()
        .replaceAll("[0-4]+", "x")
        .length();
  }

  /** Its entry claims nothing, while that of work can wait for a class that no call loads. */
  static int mark(int i) {
    return i % 3 == 0 ? i * 7 : i / 5;
  }

  @SuppressWarnings("unchecked")
  static WeakReference<ClassLoader> deploy(int calls, int pluginCalls) throws Exception {
    try (var loader = new URLClassLoader(new URL[] {Path.of("plugin").toUri().toURL()})) {
      IntFunction<String> topics =
          (IntFunction<String>) loader.loadClass("Topics").getConstructor().newInstance();
      for (int i = 0; i < pluginCalls; i++) {
        BUFFERS.computeIfAbsent(topics.apply(i), topic -> new byte[1 << 20]);
      }
      for (int i = 0; i < calls; i++) {
        mark(i + work(i));
      }
      System.in.read();
      Reference.reachabilityFence(topics);
      return new WeakReference<>(loader);
    }
  }

  public static void main(String[] args) throws Exception {
    WeakReference<ClassLoader> plugin =
        deploy(Integer.parseInt(args[0]), Integer.parseInt(args[1]));
    for (int i = 0; i < 20 && !BUFFERS.isEmpty(); i++) {
      System.gc();
      Thread.sleep(200);
    }
    System.out.println("the plugin is unloaded: " + plugin.refersTo(null));
    System.out.println("buffers left: " + BUFFERS.keySet());
  }
}
