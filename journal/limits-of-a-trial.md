# Two faults that no trial can exclude

**Found by** a review of the installation of releases, by a model.

## A build that signs an invalid entry in a rare case

Take a good build, and a second one that differs only for an input that first occurs after the trial. Their self-tests and trials are the same, byte for byte. So every rule that installs the first installs the second.

Only a permanent check of each signature by the previous build would stop it. That build would have to keep its own replica, which doubles the memory, and it would refuse the first entry of a newer ledger format, so no format could ever be activated. The waves bound the damage instead.

## One silent validator of four

Validator A of "3 of 4" has reported a release, and has signed nothing since. Either A has died, or the build stops voting once it is installed. The other three hold the same logs and statements in both cases, at any time, so they act the same. If one of them installs the build after some timeout, it does so in the second case too. Two of four are then silent, and the valley finalizes nothing. A trial does not tell the cases apart, since A's trial has passed.

So no rule lets the others proceed and keeps a bad build from blocking the set. They wait until A votes again, or until a plan replaces it, which a set without any slack needs anyway. `silent_validator_of_four_only_delays_the_others` shows the wait.
