#!/bin/bash
# Usage: restart-cluster.sh DEPLOYMENT_DIRECTORY
# Restarts every node over ssh: the config replicas and gateways one host at a time, and then the
# storage servers one rack at a time. It stops at the first failure.
set -euo pipefail
shopt -s nullglob

cd "${1:?expected the directory of catena init}"
export CATENA_CLUSTER=$PWD/cluster.toml

# Restarts the units that match "$1" on the hosts of the standard input, together.
restart_units() {
  xargs --max-procs 0 -I HOST ssh HOST "sudo systemctl restart $1"
  catena status --wait </dev/null >/dev/null
}

list_servers() {
  for file in hosts/*/storage-*/node.toml; do
    echo "$(sed -n "s/^rack = .\(.*\).$/\1/p" "$file") $(cut -d/ -f2 <<<"$file")"
  done | sort -u
}

# A volume with two copies in one rack would run on a single copy.
if ! catena status --wait --json | tr -d ' \n' | grep -q '"survives":{"rows":[0-9]*,"racks":[2-9]'; then
  echo "the cluster is not healthy, or some volume has two copies in one rack" >&2
  exit 1
fi
for role in config gateway; do
  for host in $(printf '%s\n' hosts/*/"$role"-* | cut -d/ -f2 | uniq); do
    echo "Restarting the $role nodes of $host"
    units="'catena-$role@*'"
    [[ $role == gateway ]] || units+=" 'catena-etcd@*'"
    restart_units "$units" <<<"$host"
  done
done
for rack in $(list_servers | cut -d' ' -f1 | uniq); do
  echo "Restarting the servers of rack $rack"
  list_servers | awk -v rack="$rack" '$1 == rack { print $2 }' | restart_units "'catena-storage@*'"
done
