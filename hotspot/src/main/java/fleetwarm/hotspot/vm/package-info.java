/**
 * The running JVM's classes, methods, loaders and settings, read in place. Nothing here loads,
 * links or initializes a class of the service, or keeps one loaded.
 *
 * <p>A {@link fleetwarm.hotspot.vm.Vm}, and all that it gives, belongs to one thread.
 */
package fleetwarm.hotspot.vm;
