# An old disk revived a retire that had failed

**Found by** a model tester, who was trying to break the fixes for retiring and full disks.

**Showed as.** A partition failed a retire, and two nodes then saved and pinned. One was set back to a copy from before that, and all restarted. All three dropped the build.

**Cause.** The node that had never voted saw votes on the old disk and at the member that had been down, and took them over. It had forgotten that the attempt had failed.

**Fix.** A node writes down each attempt that it knows to have failed (`FailedAttempts`), before it acknowledges anything more, and never takes over its votes. It knows that when its own vote fails, and when it is confirmed and has no stake, or no longer one, in an attempt that it hears of.

**Cost.** One small write for each failed attempt. The last 4,096 are kept, until their epochs end.

**Test.** `faults/cluster/old-vote-revives-failed-retire`.
