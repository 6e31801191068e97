package fleetwarm.app;

import fleetwarm.runtime.HeapLimit;
import fleetwarm.sharing.cli.Arguments;
import fleetwarm.sharing.cli.CacheOptions;
import fleetwarm.sharing.cli.Evidence;
import fleetwarm.sharing.cli.StatisticsFile;
import fleetwarm.sharing.cli.UsageException;
import java.io.File;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The command line of {@code run}, {@code replay} or {@code serve}. */
final class InstanceOptions {
  final String command;
  final CacheOptions cache = new CacheOptions();
  final Evidence evidence = new Evidence();
  final Map<String, String> properties = new HashMap<>();
  final List<String> publicPatterns = new ArrayList<>();
  HeapLimit heap = HeapLimit.standard();
  String classPath = ".";
  @Nullable String pluginPath;
  boolean interpretOnly;
  boolean seed;
  @Nullable File statsFile;
  @Nullable HostAndPort listen;
  Charset outEncoding = Charset.defaultCharset();
  Charset errEncoding = outEncoding;
  String className = "";
  String[] programArguments = {};

  private InstanceOptions(String command) {
    this.command = command;
  }

  static InstanceOptions parse(String command, Arguments arguments) throws UsageException {
    InstanceOptions options = new InstanceOptions(command);
    boolean program = command.equals("run");
    options.readOptions(arguments);
    if (arguments.atEnd()) {
      throw new UsageException("name the " + (program ? "main" : "service's") + " class");
    }
    options.className = arguments.operand();
    if (program) {
      options.programArguments = arguments.rest();
    } else {
      options.readOptions(arguments);
      arguments.expectEnd();
    }
    if (command.equals("serve") && options.listen == null) {
      throw new UsageException("serve needs --listen HOST:PORT");
    }
    options.outEncoding = options.encoding("stdout.encoding");
    options.errEncoding = options.encoding("stderr.encoding");
    options.heap = GuestHeap.limit(System.getProperty(GuestHeap.PROPERTY));
    options.cache.check();
    if (!options.seed && !options.evidence.source().isEmpty()) {
      throw new UsageException("--while and --requests need --seed");
    }
    options.evidence.check(/* endsByItself= */ options.listen == null);
    if (options.seed && (options.interpretOnly || !options.cache.namesACache())) {
      throw new UsageException("--seed needs a cache, and cannot go with --interpret-only");
    } else if (options.seed) {
      options.cache.startSeeding(options.evidence, options.className);
    }
    return options;
  }

  /** What the host's own java would print in, with the guest's settings. JDK 17 has no such key. */
  private Charset encoding(String key) {
    String name =
        properties.getOrDefault(key, System.getProperty(key, Charset.defaultCharset().name()));
    try {
      return Charset.forName(name);
    } catch (IllegalArgumentException unknown) {
      return StandardCharsets.UTF_8;
    }
  }

  private void readOptions(Arguments arguments) throws UsageException {
    for (String option = arguments.nextOption(); option != null; option = arguments.nextOption()) {
      switch (option) {
        case "-cp", "-classpath", "--class-path" -> classPath = arguments.value();
        case "--plugin-path" -> pluginPath = arguments.value();
        case "--public" -> publicPatterns.add(arguments.value());
        case "--name" -> cache.setName(arguments.value());
        case "--seed" -> seed = true;
        case "--interpret-only" -> interpretOnly = true;
        case "--stats" -> statsFile = StatisticsFile.writable(new File(arguments.value()));
        default -> readOther(option, arguments);
      }
    }
  }

  private void readOther(String option, Arguments arguments) throws UsageException {
    if (option.startsWith("-D")) {
      readSetting(option.substring(2));
    } else if (option.equals("--listen") && command.equals("serve")) {
      listen = HostAndPort.parse(option, arguments.value());
    } else if (!cache.read(option, arguments) && !evidence.read(option, arguments)) {
      throw arguments.unknownOption();
    }
  }

  private void readSetting(String setting) throws UsageException {
    int equals = setting.indexOf('=');
    if (setting.isEmpty() || equals == 0) {
      throw new UsageException("a setting needs a name: -Dname=value");
    }
    properties.put(
        equals < 0 ? setting : setting.substring(0, equals),
        equals < 0 ? "" : setting.substring(equals + 1));
  }
}
