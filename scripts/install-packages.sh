#!/bin/bash
# Usage: install-packages.sh PACKAGE...
# Installs those Debian packages that are missing, through sudo unless run as root. A PACKAGE of the
# form A,B names alternatives, of which it installs the first that this release has.
set -euo pipefail

missing_packages=()
for package in "$@"; do
  IFS=, read -ra names <<<"$package"
  # shellcheck disable=SC2016
  states=$(dpkg-query --show --showformat=' ${db:Status-Status}' "${names[@]}" 2>/dev/null || true)
  if [[ $states != *" installed"* ]]; then
    missing_packages+=("$package")
  fi
done
if ((${#missing_packages[@]} == 0)); then
  exit 0
fi

as_root=(env DEBIAN_FRONTEND=noninteractive)
if ((EUID != 0)); then
  if ! command -v sudo >/dev/null; then
    echo "sudo is not installed; as root, run: $0 ${missing_packages[*]}" >&2
    exit 1
  fi
  as_root=(sudo "${as_root[@]}")
fi
apt_get=("${as_root[@]}" apt-get -qq -o DPkg::Lock::Timeout=300)
"${apt_get[@]}" update
for index in "${!missing_packages[@]}"; do
  IFS=, read -ra names <<<"${missing_packages[index]}"
  for name in "${names[@]}"; do
    missing_packages[index]=$name
    if [[ -n $(apt-cache madison "$name") ]]; then
      break
    fi
  done
done
echo "Installing ${missing_packages[*]}"
"${apt_get[@]}" install --yes --no-install-recommends "${missing_packages[@]}" >/dev/null

# These packages are needed for their programs only, so stop the servers that they just started.
for package in "${missing_packages[@]}"; do
  if [[ -d /run/systemd/system && ($package == etcd-server || $package == prometheus) ]]; then
    "${as_root[@]}" systemctl disable --now "${package%-server}"
  fi
done
