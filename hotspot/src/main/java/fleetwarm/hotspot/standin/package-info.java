/**
 * What the agent's jar has in place of classes of {@code java.util.concurrent}; {@code
 * packaging.StandIns} says which. Tracing agents weave those as they are loaded, so we must not
 * load them first. These need only monitors, and any thread may call them.
 */
package fleetwarm.hotspot.standin;
