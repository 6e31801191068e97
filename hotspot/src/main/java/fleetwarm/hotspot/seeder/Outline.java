package fleetwarm.hotspot.seeder;

import java.util.List;

/**
 * What a method's profile says of the code that C2 will make of it, before any inlining.
 *
 * @param calls how often it has run, and at least 1
 * @param steps the instructions that it has run in all those calls
 * @param codeBytes an estimate for the instructions that have run at all, other than its calls
 * @param bytecodes its length as C2's limits for inlining see it
 */
record Outline(long calls, long steps, int codeBytes, int bytecodes, List<Call> callees) {
  /**
   * One instruction's calls of one method.
   *
   * @param callee its {@link Jit.Method#version}, or 0 for those that are too rare or unknown
   * @param ofSite all calls that the instruction has made
   */
  record Call(long callee, long count, long ofSite) {}
}
