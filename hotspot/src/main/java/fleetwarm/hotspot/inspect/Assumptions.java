package fleetwarm.hotspot.inspect;

import fleetwarm.hotspot.code.Dependency;
import fleetwarm.hotspot.code.Image;
import fleetwarm.hotspot.code.Patch;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Puts an image's bets on the class hierarchy and on call sites into words. */
final class Assumptions {
  /** The names in the table of classes and methods, by their places in the body. */
  private final TreeMap<Integer, String> table = new TreeMap<>();

  private Assumptions(Image image, LongFunction<String> names) {
    ByteBuffer patches = ByteBuffer.wrap(image.patches()).order(ByteOrder.LITTLE_ENDIAN);
    for (int at = 0; at < patches.limit(); at += Patch.BYTES) {
      if (patches.getInt(at) >= image.start(Image.TABLES)) {
        long symbol = image.symbols()[patches.getChar(at + Patch.SYMBOL_AT)];
        table.put(patches.getInt(at), names.apply(symbol));
      }
    }
  }

  static List<String> of(Image image, LongFunction<String> names) {
    return Dependency.readAll(image.body(), image.start(Image.SCOPES)).stream()
        .map(new Assumptions(image, names)::inWords)
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  /** Null for the bet that a method is not redefined, which stands among the claims too. */
  private @Nullable String inWords(Dependency bet) {
    return switch (bet.kind()) {
      case 2 -> name(bet, 0) + " has no subclass";
      case 3 -> "every object of " + name(bet, 0) + " is one of " + name(bet, 1);
      case 4, 5 -> "no method overrides " + name(bet, 1);
      case 6 -> "no class but " + name(bet, 1) + " implements " + name(bet, 0);
      case 7 -> "no subclass of " + name(bet, 0) + " has a finalizer";
      case 8 -> "no call site that it names gets another target";
      default -> null;
    };
  }

  private String name(Dependency bet, int argument) {
    int index = bet.arguments().get(argument);
    return table.getOrDefault(table.firstKey() + Long.BYTES * (index - 1), "a class");
  }
}
