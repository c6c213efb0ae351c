//! Showing one daemon a thread that gets no CPU. To starve one for real would hold up other tests' mounts,
//! and cannot be aimed at a moment.

use std::{fs, path::PathBuf};

use super::Cluster;

/// Restarts the node so that files below the cluster's directory stand in for those of `/proc`.
/// While it has one called `busy`, each scan of `/proc` takes as long as on a busy machine. While it has one called
/// `slow-door`, the threads that knock do not wake.
pub fn restart_with_mock_proc(cluster: &Cluster, node: usize) {
    cluster.sh(&format!(
        r#"cc -shared -fPIC -o proc.so -DTOP="\"$PWD\"" -x c - <<'END'
            #define _GNU_SOURCE
            #include <dlfcn.h>
            #include <errno.h>
            #include <stdarg.h>
            #include <stdio.h>
            #include <string.h>
            #include <sys/prctl.h>
            #include <sys/syscall.h>
            #include <unistd.h>
            int open64(const char *path, int flags, int mode) {{
                const int working_directory = -100;
                char mock[4096];
                snprintf(mock, sizeof mock, "%s%s", TOP, path);
                int fd = strncmp(path, "/proc/", 6) ? -1 : syscall(SYS_openat, working_directory, mock, flags, mode);
                return fd >= 0 ? fd : syscall(SYS_openat, working_directory, path, flags, mode);
            }}
            void *opendir(const char *path) {{
                void *(*next)(const char *) = dlsym(RTLD_NEXT, "opendir");
                if (!strcmp(path, "/proc") && !access(TOP "/busy", F_OK)) usleep(250000);
                return next(path);
            }}
            long syscall(long number, ...) {{
                static long (*next)(long, ...);
                long args[6];
                char name[16];
                va_list list;
                va_start(list, number);
                for (int i = 0; i < 6; i++) args[i] = va_arg(list, long);
                if (!next) next = dlsym(RTLD_NEXT, "syscall");
                long outcome = next(number, args[0], args[1], args[2], args[3], args[4], args[5]), error = errno;
                if (number == SYS_futex && !prctl(PR_GET_NAME, name) && !strcmp(name, "fuse-door"))
                    while (!access(TOP "/slow-door", F_OK)) usleep(1000);
                errno = error;
                return outcome;
            }}
END
        baton dev kill . {node}; LD_PRELOAD=$PWD/proc.so baton dev restart . {node}"#
    ));
}

/// While it lives, the thread seems to that node to have been woken inside FUSE, and to wait for a CPU.
pub struct Starved(PathBuf);

impl Starved {
    pub fn this_thread(cluster: &Cluster) -> Self {
        Self::with_stack(
            cluster,
            "[<0>] request_wait_answer+0x0/0x1\n[<0>] fuse_lookup_name+0x0/0x1\n",
        )
    }

    /// It seems to have a CPU, and to use no time there.
    pub fn on_its_processor(cluster: &Cluster) -> Self {
        Self::with_stack(cluster, "")
    }

    fn with_stack(cluster: &Cluster, stack: &str) -> Self {
        let thread = rustix::thread::gettid().as_raw_nonzero();
        let dir = cluster.dir().join(format!("proc/{thread}/task/{thread}"));
        let files = [
            ("status", "Name:\tjob\nState:\tR (running)\n"),
            ("syscall", "running\n"),
            ("schedstat", "1 1 1\n"),
            ("stack", stack),
        ];
        let draft = dir.with_extension("new");
        fs::create_dir_all(&draft).unwrap();
        files.iter().for_each(|(name, text)| fs::write(draft.join(name), text).unwrap());
        fs::rename(draft, &dir).unwrap();
        Self(dir)
    }
}

impl Drop for Starved {
    fn drop(&mut self) {
        let _ = fs::remove_dir_all(&self.0);
    }
}
