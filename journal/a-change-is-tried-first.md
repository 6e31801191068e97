# A change of members is tried before it is made

The tool judged the next members by what it could reach itself, and by flags that stayed true once set. Model testers made it add a node that no member could call, and remove a healthy one beside two that saved nothing.

## The rehearsal

Before each step the tool sends the next roster to its members. Each says whether it has lately read the logs of a majority of them to the end. For a newcomer it starts a real puller, whose rounds count for no majority, and whose cursor the member's puller takes over.

A mere call to the newcomer was the simpler option. It would show that the name resolves, but leave the whole log to be read while reads wait. Starting at the end of that log is not sound, since a node that is added again may hold entries of its own.

## Undoing

A saved proposal cannot be dropped: the interrupted tool may have told a node that is silent now to enact it. So the opposite command finishes it, and then reverses it. A proposal on a minority may be missed and turn up later. A command that changes nothing therefore claims two numbers in a row, which tells later attempts that nothing below was chosen. Proposing the present roster would say the same more plainly, but a tool of the last release would try to enact it for ever.

A command that gives up after proposing says that the change may yet be made. An unrelated change still finishes such a proposal, and says that another came first.
