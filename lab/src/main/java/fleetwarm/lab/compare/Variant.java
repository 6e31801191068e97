package fleetwarm.lab.compare;

import fleetwarm.lab.measure.Cache;
import fleetwarm.lab.measure.Instance;
import fleetwarm.lab.measure.Launcher;
import fleetwarm.lab.measure.Outcome;
import fleetwarm.lab.stock.Checked;
import fleetwarm.lab.stock.Jvm;
import fleetwarm.lab.stock.Seeder;
import fleetwarm.lab.stock.Work;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * One version of fleetwarm with its options, for a seeder and for the starts that take its code.
 */
record Variant(String name, String launcher, boolean hasAot, Settings seeder, Settings warm) {
  static final String HELP =
      "A name and then any of these words: a built checkout or an installation (default: this one),"
          + " -JVM_OPTION, --FLEETWARM_OPTION=VALUE, VARIABLE=value, aot. With seeder: or warm:"
          + " before it, an option or a variable is for those alone. May be repeated.";

  /** What one kind of process gets beyond the usual. */
  record Settings(List<String> environment, List<String> fleetwarm, List<String> java) {
    Settings() {
      this(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    }

    private void add(String word) {
      (word.startsWith("--") ? fleetwarm : word.startsWith("-") ? java : environment).add(word);
    }
  }

  /** Those that the user named, or else this version as it is. */
  static List<Variant> parseAll(List<String> texts, List<String> fleetwarmOptions)
      throws IOException {
    List<Variant> variants = new ArrayList<>();
    for (String text : texts.isEmpty() ? List.of("warm") : texts) {
      Variant variant = parse(text);
      variant.seeder.fleetwarm.addAll(fleetwarmOptions);
      variant.warm.fleetwarm.addAll(fleetwarmOptions);
      variants.add(variant);
    }
    return variants;
  }

  static Variant parse(String text) throws IOException {
    List<String> words = List.of(text.strip().split("\\s+"));
    String launcher = Launcher.script();
    boolean hasAot = false;
    var seeder = new Settings();
    var warm = new Settings();
    for (String word : words.subList(1, words.size())) {
      if (word.startsWith("seeder:")) {
        seeder.add(word.substring("seeder:".length()));
      } else if (word.startsWith("warm:")) {
        warm.add(word.substring("warm:".length()));
      } else if (word.startsWith("-") || word.contains("=")) {
        seeder.add(word);
        warm.add(word);
      } else if (word.equals("aot")) {
        hasAot = true;
      } else {
        launcher = Launcher.scriptOf(Path.of(word));
      }
    }
    return new Variant(words.get(0), launcher, hasAot, seeder, warm);
  }

  Outcome seed(Jvm jvm, Checked work, Cache cache, List<String> more, Duration limit)
      throws IOException, InterruptedException {
    return Seeder.seed(
        jvm.withLauncher(launcher).withOptions(seeder.java),
        new Checked(work.job().withEnvironment(seeder.environment), work.responses()),
        cache,
        joined(seeder.fleetwarm, more),
        limit);
  }

  Instance start(Jvm jvm, Work work, Cache cache, List<String> more) throws IOException {
    return jvm.withLauncher(launcher)
        .withOptions(warm.java)
        .cached(
            Work.of(work.job().withEnvironment(warm.environment), work::load),
            cache,
            joined(warm.fleetwarm, more));
  }

  /** A start that may be chosen to seed. */
  Instance volunteer(Jvm jvm, Work work, Cache cache, List<String> more) throws IOException {
    return new Variant(name, launcher, hasAot, seeder, seeder)
        .start(jvm, work, cache, joined(more, List.of("--auto-seed")));
  }

  private static List<String> joined(List<String> first, List<String> second) {
    List<String> all = new ArrayList<>(first);
    all.addAll(second);
    return all;
  }
}
