package fleetwarm.node.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import fleetwarm.protocol.NodeStatus.Build;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** For each service, which of its builds expire. */
record Policy(Map<String, Rule> rules) {
  private static final String OTHERS = "*";
  private static final Pattern LINE =
      Pattern.compile(
          "(\\S.*?)\\s+(?:never|unused-for\\s+(\\S+)(?:\\s+keep-last\\s+([1-9]\\d{0,5}))?)");

  /** A name may have spaces, so misplaced words would pass for a part of it. */
  private static final Pattern MISPLACED =
      Pattern.compile("\\*|\\snever(\\s|$)|(^|\\s)(unused-for|keep-last)(\\s|$)");

  /** A build expires once it has gone unused for so long, unless it is among the last used. */
  record Rule(Duration unusedFor, int keepLast) {
    static final Rule NEVER = new Rule(Duration.ofMillis(Long.MAX_VALUE), Integer.MAX_VALUE);

    /** The rule that spares whatever either does. */
    Rule and(Rule other) {
      return new Rule(
          unusedFor.compareTo(other.unusedFor) > 0 ? unusedFor : other.unusedFor,
          Math.max(keepLast, other.keepLast));
    }
  }

  static Policy read(Path file) throws IOException {
    Map<String, Rule> rules = new LinkedHashMap<>();
    if (!Files.isReadable(file) || Files.isDirectory(file)) {
      throw new IOException("cannot read the policy " + file + ": it is no readable file");
    }
    List<String> lines =
        new String(Files.readAllBytes(file), UTF_8).replace("\uFEFF", "").lines().toList();
    for (int i = 0; i < lines.size(); i++) {
      String line = lines.get(i).replaceFirst("(^|\\s)#.*", "").strip();
      try {
        if (!line.isEmpty()) {
          add(line, rules);
        }
      } catch (IllegalArgumentException | TypeConversionException e) {
        throw new IllegalArgumentException(file + ", line " + (i + 1) + ": " + e.getMessage(), e);
      }
    }
    if (rules.isEmpty()) {
      throw new IllegalArgumentException(file + " has no line for any service");
    }
    return new Policy(rules);
  }

  private static void add(String line, Map<String, Rule> rules) {
    Matcher words = LINE.matcher(line);
    if (!words.matches()
        || (!words.group(1).equals(OTHERS) && MISPLACED.matcher(words.group(1)).find())) {
      throw new IllegalArgumentException(
          "write 'SERVICE unused-for DURATION [keep-last N]', with an N above 0, or 'SERVICE never'");
    }
    Rule rule =
        words.group(2) == null
            ? Rule.NEVER
            : new Rule(
                new Units.Time().convert(words.group(2)),
                words.group(3) == null ? 1 : Integer.parseInt(words.group(3)));
    if (rules.put(words.group(1), rule) != null) {
      throw new IllegalArgumentException("'" + words.group(1) + "' has a line already");
    }
  }

  /** A build that several services share, or that does not say whose it is, is spared most. */
  Rule ruleFor(Build build) {
    return Lineages.servicesOf(build).stream()
        .map(service -> ruleFor(service, /* isCertain= */ !build.service().isEmpty()))
        .reduce(Rule::and)
        .orElse(Rule.NEVER);
  }

  /** Only a key is certain. By its name, {@code ledger-api-7} may well be a build of ledger. */
  private Rule ruleFor(String service, boolean isCertain) {
    Rule own = rules.get(service);
    return own != null
        ? own
        : rules.entrySet().stream()
            .filter(line -> !isCertain && beginsWithWord(service, line.getKey()))
            .map(Map.Entry::getValue)
            .reduce(rules.getOrDefault(OTHERS, Rule.NEVER), Rule::and);
  }

  private static boolean beginsWithWord(String longer, String word) {
    return longer.startsWith(word) && !Character.isLetter(longer.charAt(word.length()));
  }

  /** Whether builds that it is meant to drop would stay, if these services are misspelt. */
  boolean failsWithout(List<String> unknown) {
    return unknown.stream()
        .anyMatch(service -> hasLineForOthers() || !Rule.NEVER.equals(rules.get(service)));
  }

  boolean hasLineFor(String service) {
    return rules.containsKey(service);
  }

  boolean hasLineForOthers() {
    return hasLineFor(OTHERS);
  }

  Policy withoutLineForOthers() {
    Map<String, Rule> named = new LinkedHashMap<>(rules);
    named.remove(OTHERS);
    return new Policy(named);
  }

  /** The services with a line of their own of which there is no build, as after a misspelling. */
  List<String> unknownAmong(List<Build> builds) {
    Set<String> known = new HashSet<>(Set.of(OTHERS));
    builds.forEach(build -> known.addAll(Lineages.servicesOf(build)));
    return rules.keySet().stream().filter(service -> !known.contains(service)).toList();
  }
}
