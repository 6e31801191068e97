/**
 * Puts compiled methods into the VM and takes them out, and watches classes and methods. Each step
 * is a procedure that runs as the VM's own code does, so no collection, class load or redefinition
 * sees it half done. Each object belongs to one thread.
 */
package fleetwarm.hotspot.install;
