import static java.nio.charset.StandardCharsets.ISO_8859_1;

import fleetwarm.claims.ClaimSet;
import fleetwarm.claims.ClaimTree;
import fleetwarm.claims.Ledger;
import fleetwarm.client.Address;
import fleetwarm.client.CacheClient;
import fleetwarm.protocol.FleetKey;
import fleetwarm.protocol.Hash;
import fleetwarm.sharing.Candidate;
import fleetwarm.sharing.ClientTransport;
import fleetwarm.sharing.Compiled;
import fleetwarm.sharing.Installer;
import fleetwarm.sharing.Observer;
import fleetwarm.sharing.Sharing;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.HashMap;
import java.util.Map;

/** Embeds Sharing with the build and names of Engine, and answers each line with a line. */
public class Sharer implements Installer<Object> {
  static boolean isBusy;
  static boolean hasCode;

  record Text(byte[] encode) implements Compiled<Object> {
    @Override
    public ClaimSet<Object> claims() {
      return new ClaimTree<>().seal();
    }
  }

  public static void main(String[] args) throws Exception {
    CacheClient.Config config =
        new CacheClient.Config(
            Address.parseList(args[0]),
            FleetKey.read(FleetKey.locate(null)),
            Hash.of(System.getProperty("build", "engine").getBytes(ISO_8859_1)),
            "");
    Sharing<Object> sharing =
        Sharing.start(
            new Ledger<>(new Object(), in -> null),
            new Observer<>() {},
            new Sharing.Wiring(new ClientTransport(() -> config, System.err), () -> {}),
            System.nanoTime());
    BufferedReader in = new BufferedReader(new InputStreamReader(System.in));
    while (true) {
      if (in.ready()) {
        System.out.println(answer(sharing, in.readLine().split(" ")));
      } else if (isBusy || !sharing.work(System.nanoTime())) {
        Thread.sleep(2);
      }
    }
  }

  static String answer(Sharing<Object> sharing, String[] words) throws Exception {
    switch (words[0]) {
      case "publish": // PREFIX COUNT CODE
        for (int i = 0; i < Integer.parseInt(words[2]); i++) {
          if (!sharing.hasRoomToPublish()) {
            return "no room";
          }
          int number = sharing.number("=" + words[1] + i);
          Text code = new Text(words[3].getBytes(ISO_8859_1));
          sharing.publish(number, code, sharing.bestGrade(number) + 1, 1, System.nanoTime());
        }
        return "queued";
      case "save": // MILLISECONDS
        String problem = sharing.save(Long.parseLong(words[1]));
        return problem.isEmpty() ? "saved" : "not saved: " + problem;
      case "seeded": // SHARE
        sharing.reportSeeded(Double.parseDouble(words[1]));
        return "told";
      case "retired":
        return String.valueOf(sharing.startOverIfRetired());
      case "want": // KEY
        sharing.want("=" + words[1], new Sharer());
        return "wanted";
      case "busy": // true or false: whether its one thread is within a long call
        isBusy = Boolean.parseBoolean(words[1]);
        return words[1];
      case "close":
        sharing.close();
        return "closed";
      case "code":
        return hasCode ? "shared" : "none";
      default: // stat NAME
        Map<String, Number> statistics = new HashMap<>();
        sharing.addStatistics(statistics);
        return String.valueOf(statistics.get(words[1]));
    }
  }

  @Override
  public Outcome install(Candidate<Object> candidate) {
    hasCode = true;
    return Outcome.INSTALLED;
  }

  @Override
  public void discard() {
    hasCode = false;
  }
}
