
# These packages are needed for their programs only, so stop the servers that they just started.
for package in "${missing_packages[@]}"; do
  if [[ -d /run/systemd/system && ($package == etcd-server || $package == prometheus) ]]; then
    "${as_root[@]}" systemctl disable --now "${package%-server}"
  fi
done
