/**
 * Turns a routine and its profile into optimized code and the claims that the code relies on.
 *
 * <p>{@code RoutineParser} runs the bytecode symbolically, once, inlining and folding as it goes,
 * and leaves a {@code Graph} in SSA form. {@code Registers} drops what is dead and places the rest,
 * and {@code Emitter} writes the instructions. All that is known of the process comes from {@code
 * Facts}. One thread at a time, which need not be the guest's.
 */
package fleetwarm.optimizer;
