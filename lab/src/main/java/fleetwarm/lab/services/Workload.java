package fleetwarm.lab.services;

/**
 * All that one instance is given, and the responses that it must give. In those, {@link ShardBlank}
 * stands for the guest's shard number.
 */
public record Workload(Guest guest, Mix mix, Script requests, Script responses) {
  public Workload onShard(int shard) {
    return new Workload(guest.withShard(shard), mix, requests, responses);
  }
}
