/**
 * Decides when the small runtime compiles, and plugs it into {@link fleetwarm.sharing.Sharing}.
 *
 * <p>{@code Tiering} counts the heat of each {@code Unit}, and puts an immutable {@code
 * CompileRequest} in the {@code CompileQueue}. {@code Compiler} takes it on the compile thread, and
 * leaves a result. Those three are all that the compile thread touches here; the rest belongs to
 * the guest thread.
 */
package fleetwarm.app.tiering;
