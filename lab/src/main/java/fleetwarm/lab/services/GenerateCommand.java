package fleetwarm.lab.services;

import fleetwarm.lab.support.Commands;
import fleetwarm.lab.support.Folders;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Writes a sample service and its requests to a folder, for use by hand. */
@Command(
    name = "fleetwarm lab generate",
    description =
        "Writes a sample service: its sources, two builds, its plugins, and for each traffic mix a"
            + " file of requests and the stock JVM's responses to them.",
    footer = "%nExample: fleetwarm lab generate --size small lanternpay")
public final class GenerateCommand implements Callable<Integer> {
  @Mixin ServiceOptions serviceOptions = new ServiceOptions();

  @Option(names = "--seed", description = "Picks the request data.")
  int seed = 1;

  @Option(names = "--late-changes", description = "Load plugins and flip flags midway.")
  boolean lateChanges;

  @Parameters(paramLabel = "DIR", description = "Where to write.")
  Path folder = Path.of("");

  public static void main(String[] arguments) {
    Commands.runAndExit(new GenerateCommand(), arguments);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Scratch scratch = new Scratch()) {
      Sample sample = serviceOptions.open(scratch);
      Guest guest = sample.ordinary();
      for (Map.Entry<String, byte[]> file : Folders.read(guest.folder()).entrySet()) {
        if (!file.getKey().startsWith("responses-")) {
          Folders.write(folder, file.getKey(), file.getValue());
        }
      }
      for (Mix mix : Mix.values()) {
        Traffic traffic = new Traffic(mix, seed, lateChanges);
        write(sample.requests(traffic), mix.cohort() + ".requests");
        write(sample.responses(guest, traffic), mix.cohort() + ".responses");
      }
      Guest copy = new Guest(folder, guest.mainClass(), 1, guest.oddity(), guest.shard());
      System.out.printf(
          "Wrote %s. This prints %s:%n  fleetwarm replay %s < %s%n",
          sample,
          folder.resolve("retail.responses"),
          String.join(" ", copy.arguments()),
          folder.resolve("retail.requests"));
      return 0;
    }
  }

  private void write(Script script, String name) throws IOException {
    try (OutputStream out = Files.newOutputStream(folder.resolve(name))) {
      out.write(script.opening());
      out.write(script.cycle());
    }
  }
}
