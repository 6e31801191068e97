package fleetwarm.node.serve;

/**
 * What serving may hold in memory. None of it limits what a follower gets: past a budget, work is
 * done in more steps, or done again.
 *
 * @param sliceBytes the entries and chunks that one step reads and compresses
 * @param tableBytes the tables of one chain's writer
 * @param allTablesBytes those of all chains
 * @param channelsBytes all channels' lists of segments
 * @param talliesBytes the reports of installs
 * @param planPlaces the entries of a pack that are sorted by hotness
 * @param answerSegments the segments of a pack in one answer
 */
public record Budgets(
    long sliceBytes,
    long tableBytes,
    long allTablesBytes,
    long channelsBytes,
    long talliesBytes,
    int planPlaces,
    int answerSegments) {
  public static final Budgets STANDARD =
      new Budgets(1 << 20, 32 << 20, 80 << 20, 24 << 20, 24 << 20, 131_072, 1_024);
}
