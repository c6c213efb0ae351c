# desks-1: a silent leader made a user's files seem absent

**Found by** an outside tester of the clients (a model).

**How it showed.** While another node was being reloaded, a user's `baton du` said that the tree had no such directory, and `baton explain` that the cluster did not have the file.

**Cause.** Before it answers a user, a node walks up to the root to see whether they may know of the file. It asked each shard's leader once, and took no answer for "hidden".

**Fix.** That walk now has three outcomes. It follows a change of leader for 15 s, and then fails with the true cause. `top` and the web page still ask once, since they are redrawn, and list the shards that did not answer.

**Test.** `a_silent_leader_does_not_make_a_users_files_seem_absent`, which gives both false messages without the fix.
