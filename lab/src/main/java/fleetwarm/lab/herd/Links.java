package fleetwarm.lab.herd;

import fleetwarm.client.Address;
import fleetwarm.lab.support.LabException;
import fleetwarm.lab.support.Scratch;
import java.io.IOException;
import java.util.List;

/** Has the kernel limit what each node sends, in a network namespace that is the lab's own. */
final class Links {
  private Links() {}

  static void limit(Scratch scratch, List<Address> nodes, int mbitPerSecond)
      throws IOException, InterruptedException {
    if (run(scratch, "ip -oneline link show up").lines().count() > 1) {
      throw new LabException(
          "limiting links needs a network of its own: unshare -rn sh -c 'ip link set lo up;"
              + " fleetwarm lab herd ...'");
    }
    run(scratch, "tc qdisc add dev lo root handle 1: htb");
    for (int i = 1; i <= nodes.size(); i++) {
      run(
          scratch,
          "tc class add dev lo parent 1: classid 1:%s htb rate %smbit burst 256k cburst 256k quantum 65536"
              .formatted(i, mbitPerSecond));
      run(
          scratch,
          "tc filter add dev lo parent 1: protocol ip u32 match ip sport %s 0xffff flowid 1:%s"
              .formatted(nodes.get(i - 1).port(), i));
    }
  }

  private static String run(Scratch scratch, String command)
      throws IOException, InterruptedException {
    return scratch.run(new ProcessBuilder(command.split(" ", -1)));
  }
}
