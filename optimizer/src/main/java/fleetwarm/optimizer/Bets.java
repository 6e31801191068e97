package fleetwarm.optimizer;

/**
 * What a compilation may bet on. A routine that keeps losing a kind of bet stops making it.
 *
 * @param onProfile whether to replace what the profile never saw with exits
 * @param onStability whether the routine's own bytecode may assume that flags keep their values and
 *     calls their targets. Inlined routines always may: they are where most of the folding is.
 * @param onFewRuns whether a way that a few runs never took counts as rare. It is still compiled,
 *     but with calls and barriers, so that the usual way gets the inlining.
 */
public record Bets(boolean onProfile, boolean onStability, boolean onFewRuns) {}
