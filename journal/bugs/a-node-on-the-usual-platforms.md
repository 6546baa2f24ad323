# Four ways in which a node surprised its platform

A model tester found these while operating 0.5.0.

| How it showed | Cause | Fix |
|---|---|---|
| Adding a node upgraded the one that gave up shards, to a release that was only staged. It lost its peers, and the old release then refused its store. | Starting over executed the first argument, which is a path. | It executes `/proc/self/exe`. That alone would make `ps` call the process "exe", so a node sets its name as it starts. |
| SIGHUP ended a node, and systemd counts that as a clean exit, so it stayed down. | The signal's default action. | It is ignored. A handler was tried first, but a second model tester killed a node with a SIGHUP while it started over, since `exec` drops handlers and keeps only what is ignored. |
| A renewed key that a hook handed to the node's user a moment later was never read. | The watcher compared the time of writing, which `chown` does not move, and noted a file as seen before it had loaded it. | It compares the time of any change, which also mends this for the federation file. A certificate that failed is tried at every look, since the cure may lie in its folder. |
| A health check, or a proxy that dropped `Upgrade`, got no answer. `Connection` on two lines was refused. | tungstenite returns an error without writing, and reads only the first such line. | The node answers 426, and joins the lines. It also finds the end of a head that has a body behind it. |

**Tests.** `end_to_end/platforms.rs`, and the end of `browsers_get_a_renewed_certificate_without_a_restart`. All four failed before.
