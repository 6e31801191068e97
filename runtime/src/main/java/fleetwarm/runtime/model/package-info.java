/**
 * The state of a guest process: modules, routines, fields, objects and frames. Only the guest
 * thread changes what a guest can see. The compile thread may load build modules, resolve
 * references and read anything; what it reads may be stale, which is why its claims are checked
 * again at the gate.
 */
package fleetwarm.runtime.model;
