# shellcheck shell=bash
# Emulated machines with no network, for scripts/test-old-kernel and scripts/test-service.
shopt -s inherit_errexit
target=$(cargo metadata --format-version 1 --no-deps | jq -r .target_directory)

# From the oldest to the newest.
kernel_packages() {
  apt-cache pkgnames linux-image- | grep -E '^linux-image-[0-9.]+[-+][a-z0-9]*[0-9]-amd64$' | sort -V
}

# fetch_kernel PACKAGE prints the directory in which it is unpacked.
fetch_kernel() (
  kernel=$target/kernels/${1:?the registry lists no kernel; run apt-get update}
  mkdir -p "$target/kernels"
  exec 9>"$kernel.lock"
  flock 9
  if [ ! -d "$kernel" ]; then
    new=$(mktemp -d "$kernel.XXX")
    (cd "$new" && apt-get download -qq -o APT::Sandbox::User="$(id -un)" "$1" >&2)
    dpkg-deb --fsys-tarfile "$new"/*.deb | tar -x -C "$new" --exclude={sound,gpu,media,drivers/net}
    rm "$new"/*.deb
    [ -d "$new/lib" ] || mv "$new/usr/lib" "$new"
    /sbin/depmod --basedir "$new" "$(ls "$new/lib/modules")"
    mv --no-target-directory "$new" "$kernel"
  fi
  echo "$kernel"
)

# make_initrd DIR KERNEL MODULE... packs DIR. Its first program loads the modules, and runs our standard input.
make_initrd() {
  local dir=$1 kernel=$2 module
  mkdir -p "$dir"
  cp /bin/busybox "$dir"
  {
    printf '#!/busybox sh\nset -e\n'
    /sbin/modprobe --dirname "$kernel" --set-version "$(ls "$kernel/lib/modules")" --show-depends --all "${@:3}" |
      awk '$1 == "insmod" && !seen[$2]++ { print $2 }' | while read -r module; do
      xz --decompress --stdout --force "$module" >"$dir/${module##*/}.plain"
      echo "/busybox insmod /${module##*/}.plain"
    done
    cat
  } >"$dir/init"
  chmod +x "$dir/init"
  (cd "$dir" && find . | busybox cpio -o -H newc 2>/dev/null) >"$dir.cpio"
}

# emulate SECONDS KERNEL INITRD_DIR QEMU_ARGS... takes the place of its shell, so run it in the background.
emulate() {
  # With a thread for each CPU, QEMU 7.2 crashes a guest whose kernel patches its own code.
  # The guest's clock counts its instructions. By the host's clock it is too slow for five nodes to keep their leases.
  # With that clock, a guest with two CPUs is over five times slower.
  # QEMU translates a program anew for each address that it is loaded at.
  exec timeout "$1" \
    qemu-system-x86_64 -accel tcg,thread=single -icount shift=0,sleep=off -cpu Westmere -nodefaults -display none \
    -kernel "$2"/boot/vmlinuz-* -initrd "$3.cpio" -device virtio-rng-pci \
    -append 'console=ttyS0 quiet panic=-1 mitigations=off nokaslr norandmaps cryptomgr.notests tsc=reliable init_on_alloc=0 transparent_hugepage=never' \
    "${@:4}"
}
