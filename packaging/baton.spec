# Packs the files that packaging/build has laid out in the staging directory.
Name: baton
Version: %{release_version}
Release: 1
Summary: One file tree over the local disks of many machines
License: Apache-2.0
Requires: fuse3

%description
BatonFS is a clustered POSIX file system for render farms. It keeps every file on
three disks, and every node sees every change.

%install
cp -a %{staging}/. %{buildroot}

%post -f %{scripts}/after-install

%preun -f %{scripts}/before-removal

%files
/usr/bin/baton
/usr/sbin/mount.baton
/usr/sbin/umount.fuse.baton
/usr/lib/systemd/system/baton*
/usr/lib/systemd/system/*.target.wants/baton-*.service
/usr/share/doc/baton
/usr/share/man/man1/*
/usr/share/bash-completion/completions/baton
/usr/share/fish/vendor_completions.d/baton.fish
/usr/share/zsh/*/_baton
