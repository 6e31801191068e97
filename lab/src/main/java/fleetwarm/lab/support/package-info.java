/** What the lab's commands have in common: option parsing and folders. Any thread may use it. */
package fleetwarm.lab.support;
