/**
 * Turns the record of a compile into an entry: it names all that C2 used, claims what C2 took for
 * granted, and cuts the seeder's addresses out of the code. Whatever has no name or rule refuses
 * the entry. {@link fleetwarm.hotspot.capture.Capturer} is the way in.
 *
 * <p>Only a seeder loads this, and one thread uses it.
 */
package fleetwarm.hotspot.capture;
