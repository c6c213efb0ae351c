# host-9: systemd never stored the door

An outside tester of hosts (a model) found it, under a real systemd in an emulated machine.

**How it showed.** After the daemon and its supervisor were killed together, the next start could not shut the gate, and `sendfile` gave a false end of file.

**Cause.** The door is an `O_PATH` descriptor. systemd adds each stored one to its `epoll`, which gives `EBADF` for those, and so dropped it. The tests' stand-in for systemd took any descriptor.

**Fix.** The door is stored with `FDPOLL=0`. The others are still watched, so that a dead connection leaves the store. It costs nothing.

**Test.** The stand-in in `restart` now refuses what systemd does. With that, both tests in `deposits` failed before. The tester's case passes under a real systemd, as `packaging/tests/sendfile-waits-after-both-processes-are-killed.test`. That fails on 0.3.0, by systemd's complaint.
