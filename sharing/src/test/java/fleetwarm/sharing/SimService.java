package fleetwarm.sharing;

/**
 * A service in the shape of Lanternpay. Each request takes one flow, by a Zipf law, and an
 * interpreted flow calls some of the helpers. A smaller service has its instances' times scaled up,
 * so that it takes as long to warm as 3,000 flows do.
 */
final class SimService {
  /** The share of the interpreted requests that call any one helper. */
  static final double HELPER_SHARE = 0.08;

  /** The share of an interpreted request's time that helpers with code save. */
  static final double HELPERS_SAVE = 0.6;

  static final int CODE_BYTES = 1_000;

  final int flows;
  final int helpers;
  final double[] shares;
  final String[] names;
  final double compiledNs;
  final double interpretedNs;
  final double flowCompileNs;
  final double helperCompileNs;

  /** What an instance pays for each entry of the feed. */
  final double entryNs;

  /** What the nodes together take to save one publish. */
  final double publishNs;

  SimService(int flows) {
    double scale = 3_000.0 / flows;
    this.flows = flows;
    helpers = flows;
    compiledNs = 5_000 * scale;
    interpretedNs = 450_000 * scale;
    flowCompileNs = 5_000_000 * scale;
    helperCompileNs = 150_000 * scale;
    entryNs = 25_000 * scale;
    publishNs = 100_000;
    shares = new double[flows];
    double sum = 0;
    for (int i = 0; i < flows; i++) {
      shares[i] = Math.pow(i + 1, -0.75);
      sum += shares[i];
    }
    for (int i = 0; i < flows; i++) {
      shares[i] /= sum;
    }
    names = new String[flows + helpers];
    for (int i = 0; i < names.length; i++) {
      names[i] = (i < flows ? "flow" : "helper") + i;
    }
  }

  int routines() {
    return flows + helpers;
  }
}
