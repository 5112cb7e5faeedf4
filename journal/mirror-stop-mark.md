# Stopping a mirror broke it, or left it looking current

**Who found it.** An independent test of restores, by a model.

**How it showed.** A new mirror at the old path, and one whose stop had failed, were "damaged". One that was stopped on a full disk was restored as complete.

**Cause.** A stop put the hash of the database into the manifest. That needs space, and the next commit invalidates it. Its failure went to the server's log.

**Fix.** A stop renames the manifest, and renames it back if the location cannot be stored. The office refuses a mirror with that mark. The old mirror is looked for before the new one is written, and one that cannot be marked is reported. `restore` accepts a mirror that 0.3.0 has broken in this way. [A later fix](damaged-stopped-mirror.md) brought the hash back.

**Cost.** After a kill in the middle of a stop, the command has to be repeated.

**Tests.** `mirror_at_the_path_of_a_lost_one_is_restorable`, `stop_needs_no_free_space_in_the_mirror`, `mirror_is_marked_while_it_is_unlinked_and_not_after_a_failure`.
