#pragma once

#include <string>

#include "base/ids.h"
#include "wire/nvme_export.h"

// The words with which messages name a client that writes to a volume.
namespace catena {

inline std::string describe_process(std::uint64_t process_id) {
  if (is_export_process(process_id)) {
    return fmt::format("NVMe export {}", get_export_number(process_id));
  }
  return process_id == 0 ? "an unidentified client" : fmt::format("pid {}", process_id);
}

// `host` is empty if it is not known.
inline std::string describe_gateway(NodeId gateway, const std::string& host) {
  return host.empty() ? format_node_id(gateway) : fmt::format("{} ({})", host, gateway);
}

}  // namespace catena
