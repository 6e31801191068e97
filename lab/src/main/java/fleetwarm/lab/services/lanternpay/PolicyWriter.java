package fleetwarm.lab.services.lanternpay;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;

/**
 * Writes one policy: a figure that is the sum of three sections, each the sum of three clauses,
 * each worked out from twelve settings. Every setting counts toward the figure.
 */
final class PolicyWriter {
  private static final int PARTS = 3;
  private static final int SETTINGS_IN_A_CLAUSE = 12;
  private static final List<String> SECTIONS =
      List.of("domestic regional overseas consumer commercial debit credit prepaid".split(" "));
  private static final List<String> CLAUSES =
      List.of("retail travel digital fuel grocery transit dining lodging health media".split(" "));
  private static final List<String> TERMS =
      List.of(
          ("base markup clearing licence reserve handling routing storage audit dispute support"
                  + " token float notice insurance treasury report archive")
              .split(" "));

  private final Family family;
  private final int number;
  private final Random random;
  private final StringBuilder fields = new StringBuilder();
  private final StringBuilder members = new StringBuilder();

  PolicyWriter(Family family, int number, Random random) {
    this.family = family;
    this.number = number;
    this.random = random;
  }

  String write() {
    List<String> sections = shuffled(SECTIONS).stream().limit(PARTS).map(this::section).toList();
    String figure = String.join(" + ", sections);
    if (number == 0 && !family.feature.isEmpty()) {
      figure = "(" + family.feature + " ? 2 : 1) * (" + figure + ")";
    }
    return """
        package lanternpay.policies;

        import lanternpay.*;

        public final class %1$s {
          private static final Settings SETTINGS = Settings.of("%1$s");
        %2$s
          public static long %3$s() {
            return %4$s;
          }
        %5$s}
        """
        .formatted(family.classPrefix + number, fields, family.method, figure, members);
  }

  /** Writes a section, as a rule object in a fraud screen, and returns the call of it. */
  private String section(String name) {
    List<String> clauses =
        shuffled(CLAUSES).stream().limit(PARTS).map(clause -> clause(name, clause)).toList();
    String sum = String.join(" + ", clauses);
    if (family != Family.FRAUD) {
      members.append("\n  static long %s() {\n    return %s;\n  }\n".formatted(name, sum));
      return name + "()";
    }
    fields.append(
        "  static final FraudRule %s = new %s();\n".formatted(upper(name), capitalized(name)));
    members.append(
        """

          static final class %s implements FraudRule {
            @Override
            public long weight() {
              return %s;
            }
          }
        """
            .formatted(capitalized(name), sum));
    return upper(name) + ".weight()";
  }

  private String clause(String section, String clause) {
    String method = section + capitalized(clause);
    members.append("\n  static long %s() {\n    long total = 0;\n".formatted(method));
    List<String> terms = shuffled(TERMS);
    for (int used = 0; used < SETTINGS_IN_A_CLAUSE; ) {
      String key = section + "." + clause + "." + terms.remove(0);
      boolean pair = used + 2 <= SETTINGS_IN_A_CLAUSE && random.nextBoolean();
      members.append("    ").append(pair ? termOfTwo(key) : termOfOne(key)).append('\n');
      used += pair ? 2 : 1;
    }
    members.append("    return total;\n  }\n");
    return method + "()";
  }

  private String termOfOne(String key) {
    return switch (random.nextInt(6)) {
      case 0 -> "total -= " + number(key + ".rebate", 1 + random.nextInt(3)) + ";";
      case 1 -> "total += " + setting("int", "number", key, 1 + random.nextInt(20)) + ";";
      default -> "total += " + number(key, 1 + random.nextInt(20)) + ";";
    };
  }

  private String termOfTwo(String key) {
    String amount = number(key, 4 + random.nextInt(20));
    return switch (random.nextInt(4)) {
      case 0 -> "total += %s * %s / 4;".formatted(amount, number(key + ".quarters", 4));
      case 1 -> "total += Money.lesser(%s, %s);".formatted(amount, number(key + ".cap", 20));
      case 2 ->
          "total += (long) (%s * %s);"
              .formatted(
                  amount,
                  setting("final double", "factor", key + ".index", 1 + random.nextInt(4) / 4.0));
      default ->
          "total += %s ? %s : 0;"
              .formatted(setting("boolean", "flag", key + ".applies", true), amount);
    };
  }

  private String number(String key, int usual) {
    return setting("final int", "number", key, usual);
  }

  private String setting(String type, String reader, String key, Object usual) {
    String field = upper(key.replace('.', '_'));
    fields.append(
        "  static %s %s = SETTINGS.%s(\"%s\", %s);\n".formatted(type, field, reader, key, usual));
    return field;
  }

  private List<String> shuffled(List<String> words) {
    List<String> copy = new ArrayList<>(words);
    Collections.shuffle(copy, random);
    return copy;
  }

  private static String upper(String word) {
    return word.toUpperCase(Locale.ROOT);
  }

  private static String capitalized(String word) {
    return upper(word.substring(0, 1)) + word.substring(1);
  }
}
