#!/bin/bash
# experiment.sh BATON DIR NODES 'WORKLOAD...' OFF...: prints tasks a second with each set of changes switched off.
B=$1 C=$2 N=$3 W=$4; shift 4
rate() { printf ' %s=%s' $1 "$(timeout 60 $B bench "$@" --seconds=${S:-2} --warmup=1 --json 2>/dev/null | sed 's/.*"rate":\([0-9]*\).*/\1/')"; }
mkdir -p $C.bare; rate bare --threads=1 $C.bare; rm -rf $C.bare; echo
for off in $(shuf -e "$@"); do
  BATON_OFF=$off $B dev up $C --nodes $N --mounts $((N + 1)) >/dev/null 2>&1
  all=$(seq -f "$C/mnt/%g" 0 $((N - 1))); printf 'off=%s' $off
  for w in $W; do case $w in
    commit) rate commit --threads=1 $C/mnt/$N ;;
    hotdir) rate hotdir --scale=0.05 $all ;;
    render) rate render --fsync --scale=0.02 $all ;;
    *) rate $w $all ;;
  esac; done; echo
  $B dev down $C >/dev/null 2>&1; rm -rf --one-file-system $C
done
