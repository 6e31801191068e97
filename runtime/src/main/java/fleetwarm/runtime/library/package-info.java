/** The classes that guest programs may use. Natives run on the guest thread. */
package fleetwarm.runtime.library;
