# shellcheck shell=bash
# What a guest of scripts/test-service runs at each boot. It installs the package, joins a cluster as a
# workstation, and runs the test that the machine is named for. The test ends at the first command that fails.
set -Eeuo pipefail
export HOME=/root
manual=/usr/share/doc/baton/deployment.md
# The tree as another machine sees it.
there=/cluster/mnt/0

end() {
  if [ "$1" = 0 ]; then
    echo PASSED
  else
    journalctl --no-pager --output short-monotonic --lines 300
    echo "This failed in boot $boot: $failure"
  fi
  # This waits until the port has sent it all.
  stty --file /dev/ttyS1 sane
  echo o >/proc/sysrq-trigger
}

# The test starts again from its top, with the next number in `boot`.
reboot() {
  trap - EXIT
  echo $((boot + 1)) >/srv/next-boot
  systemctl reboot
  exit
}

# The limit only ends a test that has failed.
eventually() {
  local give_up=$((SECONDS + 60))
  until "$@"; do
    [ $SECONDS -lt $give_up ] || return 1
    sleep 0.5
  done
}

signal_others() { cat /cluster/pid/node-?.pid | xargs kill "-$1"; }
daemon() { systemctl show baton --property MainPID --value; }
processes() { cat /sys/fs/cgroup/baton.slice/baton.service/cgroup.procs 2>/dev/null || true; }
has_replaced() { [ "$(daemon)" != "$1" ] && systemctl --quiet is-active baton; }
has_ended() { [ -z "$(processes)" ]; }
refuses() { ! "$@"; }

# The arguments are lines for the job's [Unit].
add_job() {
  printf '%s\n' '[Unit]' "$@" '[Service]' ExecStart=/tests/job KillMode=mixed >/etc/systemd/system/job.service
  systemctl add-wants multi-user.target job
}

add_job_as_advised() {
  local advice
  advice=$(grep "give a job's unit" $manual | grep -oP '`\K\w+=[^`]+')
  add_job "$advice"
}

# It was started once, and its descriptor gives this line next.
job_reads() {
  eventually test -e /run/job-is-ready
  rm -f /srv/line
  [ "$(wc -l </srv/starts)" = 1 ]
  kill -USR1 "$(</srv/starts)"
  eventually test -s /srv/line
  [ "$(</srv/line)" = "$1" ]
}

# The cluster answers late in the second boot. The job must have the tree from its start to its end.
job_lives_through_a_boot() {
  local late=/etc/systemd/system/others.service.d/late.conf
  case $boot in
    1)
      install -Dm644 /dev/stdin $late <<'UNIT'
[Service]
ExecStart=sh -c 'set -- $(cat /cluster/pid/node-?.pid); kill -STOP $$@; (sleep 8; kill -CONT $$@) &'
UNIT
      reboot
      ;;
    2)
      systemctl is-system-running --wait || systemctl --failed
      refuses systemctl --quiet is-failed baton baton-seal baton-fstab mnt-farm.mount job
      job_reads 1
      rm $late
      reboot
      ;;
    3)
      systemctl start others
      grep saved $there/checkpoint
      ;;
  esac
}

name=$(</sys/class/dmi/id/product_name) boot=1 failure= place=(--mount /mnt/farm)
[[ $name != nfs-* ]] || place=(--mount /srv/farm --export /)
trap 'failure="$BASH_COMMAND, at lines $LINENO ${BASH_LINENO[*]} of ${BASH_SOURCE[*]}"' ERR
trap 'end $?' EXIT
if [ -e /usr/bin/baton ]; then
  boot=$(</srv/next-boot)
else
  dpkg --install /tests/*.deb
  systemctl enable --now others
  seq 9 >$there/scene
  # These are the files that `baton init` would have left on the first machine.
  cp -a /cluster/conf/0 /srv/first
  cp -a /cluster/conf/authority /srv/first
  echo 5 >/srv/first/authority/next-node
  sed -i 's/^endpoint.*/endpoint = "127.0.0.2:447"/' /srv/first/node.toml
  baton invite --workstations --config /srv/first/node.toml >/run/invitation 2>&1 &
  eventually grep -qE '[0-9a-f]{64}' /run/invitation
  grep -oE '[0-9a-f]{64}' /run/invitation | baton join 127.0.0.2:448 --address 127.0.0.1:7447 "${place[@]}"
fi
# shellcheck source=/dev/null
. "/tests/$name.test"
