# Where the time goes

**First question.** At the fleet's size a claim took 83 to 94 ms against a limit of about 20, with half of the cores idle. How much of that is the machines' network and hosts, and how much is our own
waiting? One machine has neither 60 stores nor a cost for each packet, and a third of the fleet did not show it. It takes 60 storage nodes, 12 servers and 25 generators.

**Second question,** for the same cluster. Which phase takes the 2.7 to 3.3 s after the loss of a server, and what breaks at twice the load?

**Third question,** for a cluster of the same size. What do the pacer and the choice of faster leaders each gain? The hosts differ more between runs than either can, so both are switched on and off within
one run. And what breaks under a hot write, at twice the load, and when all sockets are reset?

**Fourth question.** Do 340,000 sockets hold on 36 servers, now that a stalled client stays with its server? Only separate machines have a cost for each packet of a socket. It takes 34 generators.

**Fifth question.** What happens with data beyond the caches, on a disk with few operations a second? One machine has one fast disk for all nodes. Three stores with the load of three of the fleet's answer it, once for each build.
