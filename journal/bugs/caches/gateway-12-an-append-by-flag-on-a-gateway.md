# gateway-12: on a gateway's own mount, `RWF_APPEND` overwrote the farm's records

**Fixed.** Found by an outside tester (a model), in 0.4.0.

**How it showed.** Of 20 records that a program on the gateway and one on the farm appended in turn, 10 were lost.

**Cause.** Only the descriptor's `O_APPEND` was looked at, and the kernel's size was old.

**Fix.** Both mounts ask one function, `intent`, where a call wants its bytes. If nothing shows the call's flags, a write that may be an append is made only at the file's true end, and otherwise gets `ESTALE`.

**Test.** `export`: `an_append_by_a_flag_of_the_call_overwrites_nothing`.

**Cost.** A local program's write reads one file of `/proc`, and a file's first open for writing waits for the keeper. The NFS server's do neither.
