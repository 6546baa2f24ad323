# A lying relay could hide what happened on closed boards

The project listed it as a known issue.

**How it showed.** A device whose relay kept back the hint never told its app that a closed board had news. With 20 closed boards it could take five hours to hear of its own removal from one.

**Cause.** A device asked other relays about one closed board at each idle check, and looked only at the epochs in their answers.

**Fix.** It asks about every closed board between two idle checks, spread evenly, and compares the heads with what it has read.

**Options.** Honest relays cannot reach a device that is connected only to the liar, so some wait remains, and the guarantees say why. Asking with each ping, every 45 s, would cost 13 times the witnesses.

**Test.** `leaving::a_device_hears_of_hidden_edits_to_all_its_closed_boards_within_two_idle_checks`. It was not run on the real programs.

**Cost.** Two witnesses for each closed board in 10 minutes, where it was four for each device. A lying witness can make an app show news that is not there, as the device's own relay always could.
