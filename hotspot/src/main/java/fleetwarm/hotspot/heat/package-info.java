/**
 * Finds out where the service's time goes. A {@link fleetwarm.hotspot.heat.Sampler} takes samples,
 * and a seeder's {@link fleetwarm.hotspot.heat.Survey} sums them up in a {@link
 * fleetwarm.hotspot.heat.HeatMap}. By that, instances lay hot code side by side.
 *
 * <p>The gate's thread does all of this. A sample costs a service's thread a few microseconds.
 */
package fleetwarm.hotspot.heat;
