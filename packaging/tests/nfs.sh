# shellcheck shell=bash
# What the tests of NFS share. This machine becomes a gateway as the manual says, and its own client at /mnt/3 and /mnt/4.
recipe=$(sed -n '/^    mkdir -p \/etc\/exports.d/,/^$/p' /usr/share/doc/baton/nfs.md)
eval "${recipe/10.0.0.0\/16(/127.0.0.1(no_root_squash,}"

# The address is one that a test can cut off.
mount_version() { mkdir -p "/mnt/${1%.*}" && mount -t nfs -o "vers=$1,${2:-hard}" 127.0.0.9:/srv/farm "/mnt/${1%.*}"; }
mount_version 3 nolock
mount_version 4.2

# It prints what became of each step, and keeps its descriptor in between.
cat >/srv/steps.py <<'PYTHON'
import errno, fcntl, os, sys
os.setuid(int(os.environ.get("user", 0)))
fd = os.open(sys.argv[1], sum(getattr(os, "O_" + it) for it in sys.argv[2:] or ["RDWR", "CREAT"]))
steps = {
    "lock": lambda: fcntl.lockf(fd, fcntl.LOCK_EX | fcntl.LOCK_NB),
    "await": lambda: fcntl.lockf(fd, fcntl.LOCK_EX),
    "unlock": lambda: fcntl.lockf(fd, fcntl.LOCK_UN),
    "share": lambda: fcntl.lockf(fd, fcntl.LOCK_SH),
    "unlock-first": lambda: fcntl.lockf(fd, fcntl.LOCK_UN, 1),
    "read": lambda at=0: os.pread(fd, 99, int(at)).decode(),
    "forget": lambda: os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED),
    "truncate": lambda: os.ftruncate(fd, 0),
    "close": lambda: os.close(fd),
    "save": lambda text: (os.pwrite(fd, text.encode(), 0), os.fsync(fd))[1],
}
for line in sys.stdin:
    step, *words = line.split()
    try:
        print(steps[step](*words) or "ok", flush=True)
    except OSError as error:
        print(errno.errorcode[error.errno], flush=True)
PYTHON
declare -A to from
# [user=UID] start NAME FILE [FLAG...], and then: step NAME 'STEP' EXPECTED
# A client merges the opens of one user.
start() {
  local input output
  mkfifo "/run/$1".{in,out}
  python3 -S /srv/steps.py "${@:2}" <"/run/$1.in" >"/run/$1.out" &
  exec {input}>"/run/$1.in" {output}<"/run/$1.out"
  to[$1]=$input from[$1]=$output
}
step() {
  local answer
  echo "$2" >&"${to[$1]}"
  read -r -t 300 -u "${from[$1]}" answer
  echo "$1: $2: $answer"
  [ "$answer" = "$3" ]
}

as() { setpriv --reuid "$1" --regid "$1" --groups "$2" "${@:3}"; }
says() { local said && said=$("${@:2}" 2>&1 || true) && echo "$said" && [[ $said == *"$1"* ]]; }

# Each side sees what the other has closed, even with the size and time that the file had before.
is_coherent() {
  local here=/mnt/$1/v$1 farm=$there/v$1
  mkdir -p "$here"
  echo one >"$here/f"
  [ "$(<"$farm/f")" = one ]
  exec 7<"$here/f"
  [ "$(<"$here/f")" = one ]
  touch --reference "$farm/f" /run/time
  echo two >"$farm/f"
  touch --reference /run/time "$farm/f"
  [ "$(<"$here/f")" = two ]
  exec 7<&-
  head -c 3000001 /dev/urandom >/run/plate
  cp /run/plate "$here/plate"
  cmp /run/plate "$farm/plate"
  cp /run/plate "$farm/copy"
  cmp /run/plate "$here/copy"
}

# Those tests whose names have any of these words. All of them would take too long for one machine.
passes_pjdfstest() {
  useradd --system --user-group tests
  mkdir /mnt/4/suite /srv/elsewhere
  # An NFS client keeps an open file that it removes, under another name.
  sed -i 's/^expected_failures.*/expected_failures = ["unlink::open_file_not_freed"]/' /tests/pjdfstest.toml
  /tests/pjdfstest -c /tests/pjdfstest.toml -p /mnt/4/suite -s /srv/elsewhere "$@"
}
