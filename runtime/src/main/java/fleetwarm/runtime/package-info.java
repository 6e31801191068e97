/** Modules, hierarchy, interpreter, executor and deoptimization. */
package fleetwarm.runtime;
