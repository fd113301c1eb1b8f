#pragma once

#include "config/admin.pb.h"
#include "wire/nvme_export.h"

namespace catena::config {

inline admin::NvmeExportInfo describe_nvme_export(const proto::VolumeSpec& spec,
                                                  const proto::NvmeExport& entry) {
  admin::NvmeExportInfo info;
  info.set_volume(spec.name());
  info.set_snapshot(entry.snapshot_name());
  info.set_host(entry.host());
  info.set_host_nqn(entry.host_nqn());
  info.set_subsystem_nqn(format_subsystem_nqn(spec, entry));
  info.set_namespace_uuid(format_uuid(entry.uuid()));
  info.set_number(entry.number());
  info.set_handover(entry.has_handover());
  return info;
}

}  // namespace catena::config
