# Frequent reloads lost removed files that were in use

**Found** as a lead by an outside tester (a model).

**How it showed.** With a reload every 84 s, an open directory, pipe or `O_PATH` file that had been removed gave `ESTALE` after 11 minutes.

**Cause.** A daemon sends keep-alives as it takes over, and then every two minutes. The first round was made before the client could reach the kernel's inodes, so it named only files with a handle. The second never came.

**Fix.** The first round is a task, and tasks run only once the mount is in place. It costs one batch of requests at each reload for every few thousand inodes that the kernel has.

**Test.** `names::a_file_that_only_the_kernel_holds_outlasts_frequent_reloads`, in the simulator's `cluster` suite.
