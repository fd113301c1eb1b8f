#!/bin/sh
# Unmounts the file systems on Catena's NVMe devices at a shutdown, while the gateway still runs.
# systemd cannot order that: it unmounts a file system without `nofail` or `_netdev` only after
# every ordinary service, such as the gateway, has stopped.
set -u

# Prints each device before those that are built on it, such as partitions and logical volumes.
list_devices() {
  for directory in /sys/block/nvme*; do
    device=/dev/${directory##*/}
    if [ -b "$device" ] && grep -qx 'Catena *' "$directory/device/model"; then
      lsblk --noheadings --raw --paths --output NAME "$device"
    fi
  done
}

# Any service may write as it stops, and each has its own timeout. The units whose jobs then remain
# wait for this one. The second listing excludes the moment between two jobs.
wait_for_other_units() {
  previous_jobs=
  while jobs=$(systemctl list-jobs --full --no-legend); do
    if [ "$jobs" = "$previous_jobs" ] &&
      ! echo "$jobs" | grep -v ' catena-unmount-nvme\.service ' |
      grep -Eq '\.(service|scope|mount|swap) +stop +running'; then
      return
    fi
    previous_jobs=$jobs
    systemd-notify EXTEND_TIMEOUT_USEC=90000000
    sleep 0.2
  done
}

if [ "$(systemctl is-system-running)" != stopping ] || [ -z "$(list_devices)" ]; then
  exit 0
fi
wait_for_other_units
for device in $(list_devices | tac); do
  if findmnt --source "$device" >/dev/null; then
    umount --all-targets --recursive "$device"
  fi
  # This also writes the cache of a file system that is still in use.
  blockdev --flushbufs "$device"
done
