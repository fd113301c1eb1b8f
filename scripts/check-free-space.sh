#!/bin/bash
# Usage: check-free-space.sh DIRECTORY GIB [DIRECTORY GIB]...
# Fails unless each file system has the sum of the GIB of its directories free.
set -euo pipefail

declare -A needed_gib
while (($# > 0)); do
  mount_point=$(df --output=target "$1" | tail -n 1)
  needed_gib[$mount_point]=$((${needed_gib[$mount_point]:-0} + $2))
  shift 2
done

status=0
for mount_point in "${!needed_gib[@]}"; do
  free_gib=$(($(df --output=avail --block-size=1 "$mount_point" | tail -n 1) >> 30))
  if ((free_gib < needed_gib[$mount_point])); then
    echo "the tests need ${needed_gib[$mount_point]} GiB on $mount_point, which has $free_gib GiB" \
      "free; free some, or lower JOBS" >&2
    status=1
  fi
done
exit "$status"
