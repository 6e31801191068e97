/**
 * Decides which code each routine runs.
 *
 * <p>Follow one entry: {@code Tiering} hears that a {@code Unit} is hot, {@code Compiler} compiles
 * and publishes it, and {@code FleetCache} hands it to another instance as an {@code Offer}. There
 * {@code Gate} makes it a {@code Candidate}, installs it once its claims hold, and discards it when
 * one breaks. The compile thread and the client's threads only post to {@code Tiering}'s mailbox;
 * all the rest happens on the guest thread.
 */
package fleetwarm.app.tiering;
