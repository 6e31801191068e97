# The cache at its limits

## The question

[The design against overload](overload.md) had only run on one machine, where nodes had a share of a core and packets cost nothing. At which load do five nodes on machines of their own stop keeping the 2 s while two are dark? Are they calm within 30 s of each fault's end, and do they stand three times that load?

One machine cannot say: 35,000 real clients need more than its cores, and three times as many need three times that. The smallest cluster that can has five nodes, a quiet probe, three machines for starts and seeders, and one for each 2,900 followers.
