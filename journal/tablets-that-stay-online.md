# 15,000 tablets that stay online

## The question

With 15,000 tablets online for half an hour, and a node restarting under them, does any node exit, does memory stay flat, and do arrivals wait longer?
Each simulated follower holds nine file descriptors and seven threads, and our machines allow a process 20,000 descriptors, so one machine cannot run them.

That limit binds the nodes too. With it a node takes 4,784 links, where the shipped unit's 65,536 gives 16,384, and a follower holds two. So four of these nodes cannot
take `followers/online.json` as written. We gave it and `baseline.json` eight servers, and changed nothing else. That is half the links on each node.
