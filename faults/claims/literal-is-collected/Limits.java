import java.io.StringReader;
import java.time.LocalDate;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.w3c.dom.Document;
import org.xml.sax.InputSource;

/** Keeps a limit under a literal key. A literal that has been loaded lives as long as its class. */
public class Limits {
  static final Map<String, Integer> LIMITS = new WeakHashMap<>();
  static Document settings;

  static String keyOf(boolean isGold) {
    return isGold ? "gold-limit" : "basic-limit";
  }

  /** The JDK's parser interns the names that it reads. */
  static Document parse(String text) throws Exception {
    return DocumentBuilderFactory.newInstance()
        .newDocumentBuilder()
        .parse(new InputSource(new StringReader(text)));
  }

  /** Enough other work for an instance to have many names. */
  static int work(int i) throws Exception {
    String items =
        IntStream.range(0, 9)
            .mapToObj(n -> String.format("<item day='%s'>%d</item>", LocalDate.ofEpochDay(i), n))
            .collect(Collectors.joining());
    return parse("<order>" + items + "</order>")
        .getDocumentElement()
        .getTextContent()
        .replaceAll("[0-4]+", "x")
        .length();
  }

  public static void main(String[] args) throws Exception {
    settings = parse("<settings><" + args[2] + "/></settings>");
    for (int i = 0, calls = Integer.parseInt(args[0]); i < calls; i++) {
      keyOf(args[1].equals("both") && i % 2 == 0);
      work(i);
    }
    System.in.read();
    LIMITS.put(keyOf(true), 5000);
    settings = null;
    System.gc();
    System.out.println("the limit is " + LIMITS.get(keyOf(true)));
  }
}
