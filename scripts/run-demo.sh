#!/bin/bash
# Usage: run-demo.sh CATENA_PROGRAM CLUSTER_DIRECTORY
# Starts or resumes a local cluster, verifies a round trip of random data through a temporary
# volume, and prints how to attach a virtual machine to the volume "demo".
set -euo pipefail

catena=$1
export CATENA_CLUSTER=$2/cluster.toml
image_directory=$(mktemp -d)
trap 'rm -rf "$image_directory"' EXIT

"$catena" dev up --dir "$2" --capacity 1G

volume=verify-$$
head --bytes 64M /dev/urandom >"$image_directory/written.img"
"$catena" volume import "$volume" "$image_directory/written.img"
"$catena" volume export "$volume" "$image_directory/read.img"
cmp "$image_directory/written.img" "$image_directory/read.img"
"$catena" volume delete "$volume" --force
echo "Wrote 64 MiB to three servers and read the same data back."

if ! "$catena" volume show demo >/dev/null 2>&1; then
  "$catena" volume create demo --size 1G
fi
"$catena" status
echo
echo "Attach the volume 'demo' to a virtual machine by adding these arguments to QEMU:"
"$catena" volume qemu-args demo
echo
echo "Stop the cluster with 'make stop'. Its data stays in $2/."
