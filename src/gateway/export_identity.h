#pragma once

#include "gateway/client_record.pb.h"
#include "wire/nvme_export.h"

namespace catena {

// An NVMe export is one client from its creation to its deletion. `start_time` is that of its
// creation; see ClientIdentity.
inline proto::ClientIdentity make_export_identity(VolumeId volume,
                                                  const proto::NvmeExport& nvme_export,
                                                  double start_time) {
  proto::ClientIdentity identity;
  identity.set_program("nvme-" + format_uuid(nvme_export.uuid()));
  identity.set_process(identity.program());
  identity.set_process_id(kExportProcessBit | nvme_export.number());
  identity.set_pinned_volume_id(volume);
  identity.set_has_handover(nvme_export.has_handover());
  identity.set_description(
      fmt::format("NVMe export {} for {}", nvme_export.number(), nvme_export.host()));
  identity.set_start_time(start_time);
  return identity;
}

}  // namespace catena
